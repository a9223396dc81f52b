// The requests that a client is writing to one key, and how far they have got. A key has at most one, which
// keeps its requests in order. It lies in a Write, or in a PutBatch, which can pass it to a Write at any
// step. What both do with it is here.
#pragma once

#include "client/engine/party.h"
#include "client/read/expiry.h"
#include "client/write/logged.h"
#include "client/write/number.h"
#include "client/write/plan.h"

namespace tessera {

// Another key could enter the slot only by an insert, which makes the version jump.
inline bool holds_same_key(SlotAt earlier, SlotAt later) {
  return earlier.index == later.index && later.slot.version() - earlier.slot.version() < kEmptySlotJump;
}

// Below, `at` is the party of the row that has it.
class KeyWrites {
 public:
  // `first` only names the key. Requests are added to queued().
  explicit KeyWrites(const Submission& first) : hash_(first.hash), key_(first.key()), data_(first.data) {}
  // No verb may be under way for the other. That keeps its key, and nothing else.
  KeyWrites(KeyWrites&& other) noexcept;
  ~KeyWrites();

  // The requests that wait for those under way.
  List<Submission>& queued() { return queued_; }
  // Whether it may yet apply a request that has ended as unknown.
  bool outlives_a_request() const { return logged_ && left_a_doubt_; }
  // Ends the requests whose deadline has passed, and returns the next deadline.
  Time end_late_requests(const Party& at, Time now);

  KeyHash hash() const { return hash_; }
  Bytes key() const { return key_; }
  KeyWrites* next_in_table = nullptr;

 protected:
  // Stands for a record of which a plan needs nothing.
  static const Fetched kUnread;

  bool may_be_applied() const { return logged_ || fate_was_hidden_; }
  bool serves_a_transaction() const { return std::ranges::any_of(requests_, &Submission::part); }
  // Whether the requests need the cluster's time, and it is not known.
  bool lacks_time(const Party& at) const {
    return std::ranges::any_of(requests_, needs_time) && !at.cluster.time().is_known(at.job.begin.time);
  }
  bool has_held_number(const Party& at, const Hint& hint) const {
    return hint.held_epoch == holding_period(*at.route) && !hint.slot.annotated() &&
           !need_record(requests_, hint.slot);
  }

  // Whether the slot is known to hold this key.
  bool knows_key_in(const Party& at, SlotAt seen) const {
    const Hint* hint = at.cluster.hints().find(hash_);
    return hint != nullptr && holds_same_key(hint->sighting(), seen);
  }
  // Whether `seen_` shows a plain put that was published since the slot was `earlier`.
  bool shows_put_since(Slot earlier) const {
    return (seen_.slot.version() > earlier.version() || TESSERA_MUTANT(ow_by_the_first_sight)) &&
           may_hold(seen_.slot, hash_) && (seen_.slot.blind() || TESSERA_MUTANT(ow_any_write));
  }

  // planning.cpp
  // Makes `plan_`, and gives the requests the results that stand if it is carried out.
  void plan(const Party& at, const Fetched* current, SlotAt seen, const HorizonRead& horizon = {});
  bool plan_has_aged(const Party& at);
  // Whether a request has reached its deadline since `plan_` was made.
  bool lost_a_request() const { return plan_.requests != requests_.size(); }

  // key_writes.cpp
  // Whether the slot has a version left for what `plan_` writes under `number_`.
  bool has_version_left() const;
  // That record.
  Record planned_record(const Route& route) const;
  // Adds it to an open commit, whose chunk has room for it.
  void log(const Party& at, Commit& commit, Round& round, const Record& record);
  void remember_published(const Party& at, SlotAt published);
  // Gives the requests the results of plain puts that another has replaced.
  void foresee_overwritten(const Party& at);
  void give_version(tessera_version version);
  // Any cause but TESSERA_OK replaces the results that they have.
  void end_requests(const Party& at, Cause cause);

  KeyHash hash_;
  Bytes key_;
  Buffer data_;                // It holds the key.
  List<Submission> requests_;  // Each leaves at its deadline, whatever the write is doing.
  List<Submission> queued_;
  std::array<SlotIndex, kKeyBuckets> bucket_starts_;  // On the route of its latest look for the slot.
  bool fate_was_hidden_ = false;  // That of an earlier record, after which planning afresh was safe.
  bool left_a_doubt_ = false;     // A request has reached its deadline, and ended as unknown.
  uint32_t mark_ = 0;             // See Signature.
  SlotAt seen_;                   // The slot that the write is working on, as the home last showed it.
  Commit::Entry entry_;
  Number number_;  // Set from when a claim is sent until it is released or its commit has ended.
  Plan plan_;
  AbandonedRecords::Reservation note_;  // Made before the first record, and kept until the write ends.
  std::optional<Logged> logged_;

 private:
  bool mark_old_attempts(const Party& at);
  void tell_the_time(const Party& at, PlanInput& input, Slot slot, const HorizonRead& horizon);
  Buffer take_draft(const Record& record);
  uint32_t own_versions_after(Hints& hints, SlotAt base) const;
};

}  // namespace tessera
