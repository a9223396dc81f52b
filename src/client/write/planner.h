// A key's state, as the requests so far have left it. Only make_plan uses this. plan.cpp defines what users'
// writes do to it, plan_roles.cpp what a transaction's do, and plan_ids.cpp what becomes of its request ids.
#pragma once

#include "client/repeats.h"
#include "client/write/plan.h"
#include "collection/parking.h"

namespace tessera {

std::optional<int64_t> parse_counter(Bytes text);

class Planner {
 public:
  Planner(const PlanInput& input, Planned& planned);

  void apply(const Submission& request);
  // Whether the key now has a value or a mark that expires.
  bool expires() const { return state_.expires_at_ms != 0 || marked_until_ms_ != 0; }
  // Whether the last request has written one that may have expired when the plan takes effect.
  bool may_expire_unpublished() const;
  void finish();

 private:
  static constexpr Cause kFull{TESSERA_FULL, "the cluster's memory is full; delete keys or add servers"};
  static constexpr Cause kKept{TESSERA_CONFLICT, "the update function changed nothing"};

  struct State {
    bool present = false;
    int64_t expires_at_ms = 0;
    Bytes value;
    Buffer owner;  // Of the value.
    uint8_t type = TESSERA_STRING;
    bool declined = false;   // By the update function that was to work it out.
    bool spends_id = false;  // See kSpendsItsId.

    KeyContents contents() const { return {present, expires_at_ms, value, type}; }
    uint64_t stored_bytes() const { return value.size() + (type == TESSERA_STRING ? 0 : kTypesBytes); }
  };

  // Of the request that is being applied.
  Outcome& outcome() { return outcomes_.back(); }
  Finding& finding() { return findings_.back(); }

  // plan.cpp
  void apply_plain(const Submission& request);
  Cause attempt(const Submission& request);
  Cause mark(const Submission& request);
  Cause check_condition(const Submission& request) const {
    return tessera::check_condition(request, state_.present, version_);
  }
  int64_t start_of_life(const Submission& request) const;
  Cause evaluate(const Submission& request, State& next);
  Cause check_format(const State& next) const;
  Cause change(const Submission& request, State& next);
  Cause judge_run(const Submission& request) const;
  Cause await_sound_pages(const Submission& request, const State& next) const;
  void prepare_head(bool for_command);
  void rehearse(const Submission& request);
  Cause change_collection(const Submission& request, State& next);
  Cause change_lease(const Submission& request, State& next);
  Cause keep_from_refill(const Submission& request);
  void replace(State next);
  void take_last_place();

  // plan_ids.cpp
  Bytes ids() const { return bytes_in(plan_.ids); }
  std::optional<Cause> answer_by_id(const Submission& request);
  bool was_declined(const Submission& request) const;
  uint32_t mark_of(const Submission& request) const;
  bool has_own_note(const Submission& request) const;
  Cause find_room_for_id(const Submission& request) const;
  Cause find_room_for_entries(uint32_t count) const;
  void add_id(const Submission& request, RequestId id, bool wrote_value);
  Cause add_only_id(const Submission& request, RequestId id);
  Cause decline(const Submission& request);
  void add_trace(const Submission& request);
  void remember_id(const Submission& request);
  void restore_ids(const Submission& request);

  // plan_roles.cpp
  Cause pass_intent(const Submission& request);
  Cause apply_role(const Submission& request);
  Cause look_for_id(const Submission& request);
  Cause admit_step(const Submission& request);
  Cause evaluate_step(const Submission& request, bool only_reads, std::optional<State>& next);
  Cause place_intent(const Submission& request);
  Cause admit_commit(const Submission& request) const;
  Cause commit(const Submission& request);
  bool resolve(TransactionId id, bool committed);
  Fate fence(const Intent& terms);
  void write_for(TransactionId id, State next);
  int64_t ends_at_ms() const { return state_.present ? state_.expires_at_ms : marked_until_ms_; }
  bool ends_by(int64_t time_ms) const { return ends_at_ms() != 0 && ends_at_ms() <= time_ms; }
  // For a value that has stayed because it was under an intent.
  bool is_due() const { return ends_by(given_.expired_through_ms); }
  Cause find_room(uint64_t value_bytes, uint64_t id_count) const;
  void add_guard();
  void note_open_load();

  const PlanInput& given_;
  const ClusterTime time_;  // If it is unknown, nothing has run out by it.
  Plan& plan_;
  decltype(Planned::outcomes)& outcomes_;
  decltype(Planned::findings)& findings_;
  State state_;
  // It is zero if there is none yet, and the planned record's own will serve.
  tessera_version version_{};
  int64_t marked_until_ms_ = 0;  // An absent key keeps that version until then.
  // A publish may be held up for any time. But under its claim, nobody is told of the stored value's expiry.
  int64_t takes_effect_by_ms_ = INT64_MAX;
  bool changed_ = false;
  bool intent_is_lost_ = false;
  bool value_is_final_ = false;          // Any further change of it must wait for the next record.
  tessera_status held_up_ = TESSERA_OK;  // Why a user's write must wait, and so all that follow it.
  int idle_rehearsals_ = 0;              // In a row, which have missed no further page.
  std::optional<size_t> last_writer_;    // Among the outcomes. A commit counts even if it only reads.
  size_t state_since_ = 0;               // No outcome before this one has written or seen `state_`.
  collection::Parking parking_;          // Unless it is empty, `state_` lacks these changes.
  size_t head_bytes_ = 0;                // When they were last parked.
  Guard guard_;
  Buffer intent_owner_;  // Of the intent's new value.
};

}  // namespace tessera
