// One key's puts in a PutBatch, and how they get a version number in the round that finds their slot.
#pragma once

#include "client/write/key_writes.h"

namespace tessera {

class Write;

// Below, `at` is the party of its batch.
class BatchedPut final : public KeyWrites, public Pooled {
 public:
  // Where its number is to come from.
  enum class Way : uint8_t {
    kDeed,    // It takes the key's latch, and behind that reads the slot and its deed.
    kHeld,    // This client wrote the slot's last version, and has kept the next number.
    kClaim,   // A conditional put claims the slot as the client last saw it.
    kNew,     // The key is likely to be new, so it reads only the usual buckets, and takes no latch.
    kInsert,  // It has found no slot of the key, and claims an empty one in a second round.
  };

  BatchedPut(const Submission& first, uint32_t its_order) : KeyWrites(first), order(its_order) {}

  // Whether a batch may take the request.
  static bool suits(const Submission& request) {
    return request.op == TESSERA_PUT && request.condition != TESSERA_IF_ABSENT && request.part == nullptr &&
           !request.keeps_expiry && !request.has_id && !request.forgets_ids;
  }

  void begin() { requests_.splice(requests_.end(), queued_); }
  void prefetch_request() const {
    if (!requests_.empty()) pool::prefetch(&requests_.front(), sizeof(Submission));
    __builtin_prefetch(data_.data(), 1);  // Its count of references lies in that line.
  }
  // Returns false if the requests need a Write.
  bool choose_way(const Party& at);
  Way way() const { return way_; }

  // The first round. A claim is no part of the run, and so must precede it.
  void claim(const Party& at, Round& round);
  void ask(const Party& at, VerbRun& run, int64_t now_ms);
  // Call it when that has ended, in whatever epoch.
  void note_latch(const Party& at, Link& link, const VerbRun& run);
  // Call it if the home has shown the epoch behind the run. It takes in the slot.
  void see_slot(const Party& at, const VerbRun& run);

  // Whether it has a number, a plain record and room in the log for that. If so, call log() next.
  bool prepare(const Party& at);
  uint64_t frame_size() const { return frame_size_; }
  void log(const Party& at, Commit& its_commit, Round& round);
  // See Commit::step().
  std::optional<Publication> step(const Party& at, Commit& its_commit, Round& round, bool failed) {
    return its_commit.step({*at.shard, *at.route, round}, entry_, failed);
  }
  // Gives the requests their results.
  void end_as_published(const Party& at, SlotAt published);

  // inserts.cpp
  // Whether the first round has shown an empty slot and no sign of the key, and the put may now claim that.
  bool plan_insert(const Party& at, const VerbRun& run);
  // These make the second round. The READs must follow the claim.
  void claim_empty_slot(const Party& at, Round& round);
  void ask_for_rivals(const Party& at, VerbRun& run);
  // As prepare(), if the home has shown the epoch behind that round.
  bool prepare_insert(const Party& at, const VerbRun& run);
  void pass_on_insert(Write& write, const VerbRun& run) const;

  // These two are about the holder of the latch, as the run has shown it. A rival is a plain put of this key
  // that is likely to be published soon. Only speed rests on them.
  bool has_rival(const Party& at, const VerbRun& run, int64_t now_ms) const;
  void report_stale_latch(const Party& at, const VerbRun& run, int64_t now_ms) const;

  // For one of the WaitingPuts. Call see_slot() after each look.
  void begin_to_wait();
  SlotAt first_sight() const { return {seen_.index, first_slot_}; }
  // Whether half of some request's time has gone. It needs the rest to write its own record.
  bool is_pressed(Time now) const;
  void look(const Party& at, VerbRun& run);
  bool is_overwritten(const Party& at) const;
  void end_as_overwritten(const Party& at);

  // For a put that leaves before it has logged.
  void release_latch(const Party& at) {
    if (entry_.latch) entry_.latch.release(*at.route);
  }
  // Has `write`, which has taken its place, go on from the first round.
  void pass_on_sight(const Party& at, Write& write, const VerbRun& run) const;
  // Whether the home has shown it the slot since it began.
  bool has_read_slot() const { return has_slot_; }

  uint32_t order;       // See Engine::count_begun().
  uint32_t commit = 0;  // Which of the batch's has its record.

 private:
  static void read_slots(const Route& to, VerbRun& run, SlotIndex first, uint32_t count);
  std::optional<LatchWord> other_holder(const Party& at, const VerbRun& run) const;
  void see_buckets(const Party& at, const VerbRun& run);
  bool has_deed() const { return deed_names_key_ && (entry_.latch || TESSERA_MUTANT(deed_without_latch)); }
  bool take_number(const Party& at);
  bool has_plain_plan() const;
  bool has_room_to_log(const Party& at);
  // Which of the first round's verbs has read the bucket.
  uint32_t verb_of_bucket(const Route& to, uint32_t bucket) const;
  uint32_t buckets_read() const { return way_ == Way::kNew ? kUsualBuckets : kKeyBuckets; }

  Way way_ = Way::kDeed;
  bool is_remembered_ = false;  // Its hint has named the slot.
  bool has_slot_ = false;       // `seen_` is from the first round.
  bool deed_names_key_ = false;
  uint32_t verb_ = 0;  // Its first in the run.
  uint64_t frame_size_ = 0;
  Slot first_slot_;  // Once it waits.
  LogWriter::Ticket ticket_;
};

}  // namespace tessera
