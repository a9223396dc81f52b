// Carries one user's transaction through to an outcome, over as many attempts as that takes.
#pragma once

#include "client/transaction/brief.h"
#include "client/transaction/hoard.h"
#include "client/transaction/queue.h"
#include "client/transaction/resolver.h"
#include "client/write/plan.h"
#include "collection/page.h"

namespace tessera {

struct Step {
  std::unique_ptr<Submission> request;  // Never started. Each of the step's writes is made from it.
  StepOutcome outcome;
  int64_t dozers = 0;  // For Pace::charge, if others wanted the key during its last turn.

  Bytes key() const { return request->key(); }
  KeyHash hash() const { return request->hash; }
  bool reads() const { return !is_write(request->op); }
  // Makes the reading the step's outcome, and tests the step's condition on it.
  Cause accept(const Reading& reading);
};

using Steps = PooledVector<Step>;

class Transaction : public Pooled {
 public:
  // `request` has the tag, the deadline and the request id.
  Transaction(Host& host, Resolver& resolver, TransactionQueue& queue, std::unique_ptr<Submission> request,
              Steps steps, tessera_transaction_fn function);

  // Gives the user the result.
  Task<> run();
  // Await this afterwards. It ends when the intents have been finished or undone, or are left to others.
  Task<> await_tidiness(Time deadline = Time::max());

 private:
  using Indexes = boost::container::small_vector<uint8_t, 16>;
  static_assert(TESSERA_MAX_TRANSACTION_KEYS <= 256);

  // An attempt, as its owner knows it.
  struct Try {
    Attempt attempt;
    Buffer anchor_owner;
    size_t anchor = 0;
    Indexes held;                           // The steps whose keys may have its intent.
    std::optional<bool> committed = false;  // Empty while that is unknown.
  };

  struct PlaceInLine {
    uint64_t name;
    std::list<Transaction*>::iterator place;
  };

  // transaction.cpp: what to try, and what to answer.
  Task<Cause> decide();
  Task<bool> clear_the_way(Cause& cause);
  Task<Cause> run_reading_commands();
  Task<Cause> settle_abandoned_records();
  Task<Cause> attempt();
  Task<Cause> attempt_snapshot();
  Task<Cause> attempt_function(bool needs_time);
  bool is_a_write() const;
  Cause lose_race();
  Task<Cause> read_keys(Readings& readings);
  Task<Cause> confirm(Readings& readings, bool& unchanged);
  Cause call_function(ClusterTime time, bool locked);
  void reset_steps();
  bool only_reads() const { return std::ranges::all_of(steps_, &Step::reads); }
  void report(Cause cause);

  // request_id.cpp: whether its id has been used.
  void give_id(Submission& write, size_t index) const;
  void note_request_id(const Part& ended);
  bool is_repeat(const Readings& readings) const;
  Task<Cause> look_where_id_shows(const Indexes& indexes, const Readings& readings);
  Task<Cause> look_for_id(Cause cause);
  Task<Cause> look_at(Indexes indexes, Role role);

  // turns.cpp: when to try.
  Task<bool> stand_back();
  bool has_rival();
  Task<Cause> await_turn();
  Task<Cause> wait_for(const Indexes& indexes);
  void begin_turn();
  void end_turn();
  void pay_for_dozing(Duration since);
  void use_standing();
  Task<> watch_wait_lists();
  Task<> clear_for(size_t index, Waiter waiter, Cause& failure);
  Waiter holder() const { return {deadline_, standing_.priority()}; }

  // snapshots.cpp: snapshots of the same busy keys.
  void join_equal_snapshots();
  bool follows_a_snapshot() const;
  Task<std::optional<Cause>> await_equal_snapshots();
  bool adopt_snapshot(const Transaction& other);
  void leave_equal_snapshots(bool has_read);

  // expiries.cpp: values that expire meanwhile.
  int64_t first_expiry_ms() const;
  bool may_outlast_a_value();
  Task<Cause> check_expiries();
  Task<> await_doubtful_expiry();

  // attempt.cpp: one attempt to commit.
  Task<Cause> attempt_steps();
  Task<Cause> begin_lives();
  Task<Cause> attempt_under_locks();
  bool may_anchor(size_t index) const;
  bool may_skip_lock(size_t anchor) const;
  void limit_time_to_commit();
  void note_life(int64_t from_ms, int64_t life_ms);
  Task<Cause> lock_anchor();
  Task<bool> await_anchor(size_t index);
  void begin_attempt(size_t anchor, Word ticket, bool hides);
  std::unique_ptr<Submission> write_of_key(size_t index) const;
  std::unique_ptr<Submission> write_of_step(size_t index) const;
  Task<Cause> send(Role role, Indexes indexes);
  Task<Cause> check(Indexes indexes, Waiter waiter);
  const Archiving* kept_by(const Step& step) const;
  std::optional<size_t> find_step_beyond_refill() const;
  Task<Cause> check_archiving();
  Task<Cause> commit(Role role);
  Task<Cause> end_doubt();
  void end_attempt();
  Task<> tidy_up(Try left);
  Task<bool> send_to_tidy(Role role, Indexes indexes, const Attempt& attempt);
  Task<Fate> learn_fate(const Try& left);
  Cause refuse(size_t index, Cause cause);

  Host& host_;
  Resolver& resolver_;
  std::unique_ptr<Submission> request_;  // Null once it has been answered.
  Time deadline_;                        // Of its present phase. See brief.h.
  Steps steps_;
  tessera_transaction_fn function_;
  collection::LevelCopies copies_;  // They serve all its attempts, and no other transaction.
  int64_t copies_from_ms_ = 0;
  TransactionQueue::Place place_;
  Standing standing_;  // Its priority is kept over the attempts, so that the oldest transaction wins.
  Hoard hoard_{host_.engine.results(), is_brief(*request_) ? kMostBriefReadBytes : UINT64_MAX,
               host_.cluster.settings().max_in_flight_bytes};
  RequestBudget::Breadth breadth_{host_.engine.budget(), steps_.size()};
  std::optional<Pace::Tally> turn_;
  Duration dozed_before_turn_{0};
  Duration longest_run_{0};  // Of the function.
  bool repeated_ = false;
  bool declined_ = false;  // By an earlier attempt with its request id.
  bool met_brief_value_ = false;
  bool outlasted_id_ = false;
  tessera_action verdict_ = TESSERA_WRITE;  // Of the function's last run.
  int lost_races_ = 0;                      // How often keys that it had read without locks have changed.
  int endings_ = 0;                         // How often another client or a fault has ended an attempt.
  std::optional<int64_t> commit_by_ms_;     // For the lives that the present attempt gives.
  int late_commits_ = 0;                    // See Attempt::commit_by_ms.
  bool was_slow_to_commit_ = false;         // Its later attempts take as long as they need.
  std::optional<size_t> obstacle_;          // The step that stopped the latest attempt.

  const uint64_t number_ = ++host_.submitted;
  uint64_t last_before_attempt_ = 0;  // The number of the last that was submitted before its latest attempt.
  std::optional<PlaceInLine> line_;
  Signal line_moved_{host_.env};

  Try current_;
  int untidy_ = 0;  // How many attempts are being tidied up.
  Signal tidied_;
  std::optional<Scope> watching_;
  Scope tidying_;
};

}  // namespace tessera
