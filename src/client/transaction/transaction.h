// Carries one user's transaction through to an outcome, over as many attempts as that takes.
#pragma once

#include "client/transaction/resolver.h"

namespace tessera {

struct Step {
  std::unique_ptr<Submission> request;  // Never started. Each of the step's writes is made from it.
  StepOutcome outcome;

  Bytes key() const { return request->key(); }
  bool reads() const { return request->op == TESSERA_GET; }
  // Makes the reading the step's outcome, and tests the step's condition on it.
  Cause accept(const Reading& reading);
};

using Steps = PooledVector<Step>;

class Transaction : public Pooled {
 public:
  // `request` has the tag, the deadline and the request id.
  Transaction(Host& host, Resolver& resolver, Submission& request, Steps steps,
              tessera_transaction_fn function = nullptr, bool one_try = false);

  // Leaves the result in the request.
  Task<> run();

 private:
  using Indexes = PooledVector<uint32_t>;

  // transaction.cpp: what to do, and when to try again.
  Task<Cause> decide();
  Task<Cause> await_turn();
  void use_standing();
  Task<> watch_wait_lists();
  Task<> clear_for(uint32_t index, Waiter waiter, Cause& failure);
  Task<Cause> attempt();
  Task<Cause> attempt_snapshot();
  Task<Cause> attempt_function();
  Cause lose_race();
  Task<Cause> read_keys(std::vector<Reading>& readings);
  Task<Cause> confirm(std::vector<Reading>& readings, bool& unchanged);
  bool has_request_id(const Reading& anchor) const;
  Cause call_function(bool locked);
  void reset_steps();
  void report(Cause cause);

  // attempt.cpp: one attempt to commit.
  Task<Cause> attempt_steps();
  Task<Cause> attempt_under_locks();
  void begin_attempt(uint32_t anchor, Word ticket, bool hides);
  void end_attempt();
  std::unique_ptr<Submission> write_of_key(uint32_t index);
  std::unique_ptr<Submission> make_write(uint32_t index, Role role);
  Task<Cause> send(Role role, Indexes indexes);
  Task<Cause> wait_for(const Indexes& indexes);
  Task<Cause> check(Indexes indexes, Waiter waiter);
  Task<Cause> commit(Role role);
  Task<Cause> end_doubt();
  Cause refuse(uint32_t index, Cause cause);
  Waiter waiter() const;

  Host& host_;
  Resolver& resolver_;
  Submission& request_;
  Steps steps_;
  tessera_transaction_fn function_;
  bool one_try_;
  TransactionQueue::Place place_;
  Standing standing_;  // Its priority is kept over the attempts, so that the oldest transaction wins.
  bool repeated_ = false;
  bool function_refused_ = false;
  int lost_races_ = 0;                // How often keys that it had read without locks have changed.
  int endings_ = 0;                   // How often another client or a fault has ended an attempt.
  std::optional<uint32_t> obstacle_;  // The step that stopped the latest attempt.

  std::optional<Attempt> attempt_;
  uint32_t anchor_ = 0;
  Indexes held_;                   // The steps whose keys may have the attempt's intent.
  std::optional<bool> committed_;  // Empty while that is unknown.
  Scope watching_;
};

}  // namespace tessera
