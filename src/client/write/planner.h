// A key's state, as the requests so far have left it. Only make_plan uses this. plan.cpp defines what users'
// writes do to it, and transaction/plan_roles.cpp what a transaction's do.
#pragma once

#include "client/write/plan.h"

namespace tessera {

class Planner {
 public:
  explicit Planner(const PlanInput& input);

  void apply(Submission& request);
  Plan finish() &&;
  // Whether a user's write has had to wait for a transaction.
  bool blocked() const { return blocked_; }

 private:
  struct State : KeyContents {
    Buffer owner;  // Of the value.

    const KeyContents& contents() const { return *this; }
  };

  Cause apply_user(Submission& request);
  void expire_if_due();
  int64_t expiry_of(const Submission& request) const;
  const RequestId* remembered(const Submission& request) const;
  Cause repeat(Submission& request) const;
  Cause attempt(Submission& request);
  Cause mark(Submission& request);
  Cause check_condition(const Submission& request) const;
  Cause evaluate(Submission& request, tessera_op op, State& next) const;
  Cause change(Submission& request, tessera_op op, State& next) const;
  Cause find_room_for_id(const Submission& request) const;
  void remember_id(const Submission& request, bool wrote_value);
  void replace(State next, tessera_version version);

  Cause apply_role(Submission& request);
  Cause evaluate_step(Submission& request, bool only_reads, std::optional<State>& next) const;
  Cause place_intent(Submission& request);
  Cause commit(Submission& request);
  bool resolve(TransactionId id, bool committed);
  Fate fence(const Intent& terms);
  bool fits(const Submission& request, uint64_t value_bytes, uint64_t id_count) const;

  const PlanInput& given_;
  Plan plan_;
  State state_;
  // As users see it. It is zero if there is none yet, and the planned record's own will serve.
  tessera_version version_{};
  int64_t marked_until_ms_ = 0;  // An absent key keeps that version until then.
  Guard guard_;
  Buffer intent_owner_;  // Of the intent's new value.
  bool changed_ = false;
  bool blocked_ = false;
  Submission* last_writer_ = nullptr;
  std::vector<Submission*> marks_;  // Since that write. They get the version of the planned record.
};

}  // namespace tessera
