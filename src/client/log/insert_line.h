// Slows a client's inserts in one shard to the pace that its keeper asks for while they outrun the index's
// growth. Those that wait have no claim and no room in the log, so they hold up no write of an existing key.
#pragma once

#include "client/job.h"
#include "format/directory.h"

namespace tessera {

class Shard;

class InsertLine {
 public:
  InsertLine(Env& env, Shard& shard) : env_(env), shard_(shard) {}

  void note(const LogSigns& signs) {
    pace_ = std::min(signs.insert_pace_ns, LogSigns::kLongestInsertPaceNs) * std::chrono::nanoseconds(1);
    if (pace_ != Duration::zero()) heard_at_ = env_.now();
  }
  // Whether an insert may go on now. If not, it calls await_turn().
  bool lets_pass() { return line_.empty() && (pace_ == Duration::zero() || take_turn()); }
  // A write of a key that the client did not remember has found it.
  void note_unforeseen_save() {
    credit_ = std::min(credit_ + kInsertsForASave, kMostCredit);
    inserts_in_a_row_ = 0;
  }
  // A batch's put of such a key has not.
  void note_insert() { ++inserts_in_a_row_; }
  // Whether the next such put is likely to be an insert too.
  bool is_loading() const { return inserts_in_a_row_ >= kInsertsForASave; }
  // Whether one more might not end in time. Loaders go on until all that they have in flight is in the
  // slowest shard's line. `other_writes` may turn out to be inserts too.
  bool is_long(Time now, uint64_t other_writes) const;
  // It always yields true. An insert that has been abandoned needs no turn.
  Task<bool> await_turn(const Job& job);

 private:
  static constexpr uint64_t kInsertsForASave = 8;
  static constexpr uint64_t kMostCredit = 1024;

  struct Waiter : ListHook {
    const Job& job;
    Signal called;
    Time since;
  };

  bool take_turn();
  Task<> read_pace();
  Task<> call_waiters();

  Env& env_;
  Shard& shard_;
  Duration pace_{0};
  Time heard_at_;
  Time next_turn_;
  List<Waiter> line_;
  uint64_t waiting_ = 0;
  // A refusal cannot tell an insert from such a save. So a client that makes those may have so many more
  // inserts wait, however long the line is. A loader earns none.
  uint64_t credit_ = 0;
  uint64_t inserts_in_a_row_ = 0;
  Time overdue_at_ = Time::min();  // When an insert last went without its turn.
  bool calling_ = false;
  Scope tasks_;
};

}  // namespace tessera
