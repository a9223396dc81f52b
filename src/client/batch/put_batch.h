// The puts that start together on one shard, as one row. They find their slots in one VerbRun, and their
// records share a Commit, so that each epoch is read once for them all.
//
// It only reports a put that it has seen published. One that finds a rival at work joins the WaitingPuts.
// Puts of new keys need one more round, and go on in a batch of their own. Any other leaves as a Write, at
// the step that it has reached, so conflicts and doubts are settled only there.
#pragma once

#include "client/batch/put_row.h"

namespace tessera {

class PutBatch final : public PutRow {
 public:
  explicit PutBatch(Party& party) : PutRow(party) { puts_.reserve(kMost / 4); }

  // Call these only before it has started. `first` only names the key.
  bool has_room() const { return puts_.size() < kMost; }
  KeyWrites& add(const Submission& first);

 private:
  static constexpr size_t kMost = 256;

  void start() override;
  void retry() override;
  void set_out();
  void look_up() override;
  void after_slots();
  bool may_log();
  void log(BatchedPut& put, bool looks_first);
  void end_step();
  void await_commits();
  void step_commits();

  // inserts.cpp
  void claim_empty_slots(PooledVector<Put> puts, std::shared_ptr<Link> link);
  void after_insert_claims();

  std::shared_ptr<Link> link_;  // To the home. The latches are held in its name.
  // One for each chunk. None moves once the records have been logged.
  boost::container::small_vector<Commit, 2, pool::Allocator<Commit>> commits_;
};

}  // namespace tessera
