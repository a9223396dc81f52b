// The plain gets that start together on one shard, as one row. Each round walks an array of them, and the
// READs for one server are one VerbRun.
//
// It only reports a value that is plainly the answer. Any other get leaves as a Get, at the step that it has
// reached, so absence, expiry, damage and transactions are judged only there.
#pragma once

#include "client/engine/row.h"
#include "client/read/expiry.h"
#include "verbs/verb_run.h"

namespace tessera {

class Get;

class GetBatch final : public Row {
 public:
  // It makes room for about so many gets.
  GetBatch(Party& party, size_t expected);

  // Call these only before it has started.
  bool has_room() const {
    return members_.size() < kMost && twins_.size() < kMost && keys_.size() < kKeysBytes;
  }
  // Returns false if it has that key already, and so gives both requests one answer.
  bool add(Bytes key, uint64_t tag, KeyHash hash);

  Time expire(Time now) override;

 private:
  // Members and twins are named by their places plus one, and 0 is none.
  using Place = uint8_t;
  static constexpr size_t kMost = 255;
  static constexpr size_t kKeysBytes = 60 * kKiB;

  struct Member {
    KeyHash hash;
    uint64_t tag;
    Slot slot;
    SlotIndex index;  // Until the slots have come, this may be the start of the first bucket.
    SlotIndex second_bucket;
    uint32_t order;  // See Engine::count_begun().
    uint16_t key_at;
    uint16_t key_size;
    uint16_t verb;  // Its first in the round's run.
    uint16_t record_bytes;
    Place twin;
    Place next;  // In its trip.
    bool is_remembered;
    bool has_left : 1;
    bool is_news : 1;  // Its hint does not show the slot as it is.
  };
  static_assert(sizeof(Member) == 64, "a member should take one cache line");

  struct Twin {
    uint64_t tag;
    Place next;
  };

  // The READs of some records on one server, or those of one record that lies in pieces. Each is awaited by
  // itself, so that a slow server holds up no other's answers.
  struct Trip : Round, Pooled {
    explicit Trip(GetBatch& its_batch) : Round(kOneStep), batch(its_batch) {}

    GetBatch& batch;
    Place first = 0;
    Place* last = &first;
    RecordRead pieces;
    VerbRun run;
  };

  void start() override;
  void retry() override;
  // It stands in no line, and so is never ended from outside or resumed.
  void end(Cause /*cause*/) override {}
  ShardId find_shard() const override { return party().shard_number; }

  void set_out();
  void look_up() override;
  void after_slots();
  void hand_over_slots(Member& member);
  void read_records();
  Trip& new_trip();
  void read_in_pieces(Member& member);
  void check_records(Trip& trip);
  bool is_plain_answer(const Member& member, const Record& record) const;
  void end_trip();

  Bytes key_of(const Member& member) const { return {keys_.data() + member.key_at, member.key_size}; }
  void for_each_tag(const Member& member, auto visit) const;
  Get& hand_over(Member& member);
  void drop_if_abandoned();

  PooledVector<Member> members_;
  PooledVector<Twin> twins_;
  ByteRun keys_;
  PooledVector<std::unique_ptr<Trip>> trips_;
  size_t open_trips_ = 0;
  HorizonRead horizon_;
  std::optional<int64_t> expired_through_ms_;  // If a slot expires, and the cluster's time is known.
  VerbRun slots_;
  std::array<Place, 512> by_hash_{};
};

}  // namespace tessera
