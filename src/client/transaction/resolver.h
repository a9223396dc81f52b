// What any client does about the work of transactions that it meets: it reads past their intents, waits for
// them, and finishes or undoes what their owners have left.
#pragma once

#include <set>

#include "client/transaction/reading.h"
#include "client/transaction/wait_list.h"

namespace tessera {

constexpr Cause kOutrun{TESSERA_UNAVAILABLE, "transactions kept the key until the deadline"};
constexpr Duration kTidyUpLimit = 10s;
// The longest that a transaction's function may keep others from its locks.
constexpr Duration kLongestFunction = 2s;

// Who may have to wait for another transaction.
struct Waiter {
  Time deadline;
  // Set for a transaction that holds keys. It waits only for those of a higher number, so waits form no
  // cycle. In place of any other wait it gets kMetIntent, and must let its keys go.
  std::optional<uint64_t> priority;
  bool only_reads = false;  // It begins no write that would have to wait for a keeper.
};

class Resolver {
 public:
  explicit Resolver(Host& host) : host_(host) {}

  Task<> read_all(std::span<const Bytes> keys, Waiter waiter, Readings& readings, Hoard* hoard = nullptr);
  // Goes on from a get that has ended.
  Task<> read_past(Bytes key, Sight seen, Waiter waiter, Reading& reading);

  // Makes a write that changes nothing. Like any write, it settles an abandoned record and deletes an expired
  // value.
  Task<Cause> touch(Bytes key, Time deadline);

  // The same, for a reader that keeps finding the key expired and claimed. A write gets its turn among the
  // key's writers. Yields nothing if the reader must look again.
  Task<std::optional<StepOutcome>> read_in_turn(Bytes key, Time deadline);

  // Waits until the key's present intent, if it has one, has been finished or undone. If that can never be,
  // it yields kFateLost and sets `lost`.
  Task<Cause> clear(Bytes key, Waiter waiter, std::optional<TransactionId>& lost);
  // Clears the key, and collects those of its decisions that are at least so old.
  Task<Cause> sweep(Bytes key, Time deadline, Duration age);
  // The same in the background, for what has been abandoned.
  void start_sweep(Bytes key);
  // For an attempt of which its anchor has just shown nothing: whether it is kGone or kLost.
  Task<Cause> judge_absence(const Intent& terms, Time deadline, Fate& fate);

  // The present time, unless the clocks have not agreed by the deadline.
  Task<std::optional<ClusterTime>> await_time(Time deadline);
  // New for each call, also in a copy of this process.
  TransactionId new_id();
  WaitList& wait_list() { return wait_list_; }

 private:
  Task<Cause> learn_effect(Bytes key, const Intent& intent, Time deadline, Fate& fate, bool& is_claimed);
  Task<Cause> settle_reading(Bytes key, const Guard& guard, Fate fate, int64_t ends_at_ms, Waiter waiter,
                             bool& stands);
  Task<bool> has_missed_its_commit(const Intent& intent, Time deadline);
  Task<Sight> look(Bytes key, Time deadline);
  Task<Cause> look_at_anchor(const Intent& intent, Time deadline, Fate& fate, bool* is_claimed = nullptr);
  Task<Cause> write(Bytes key, Role role, const Intent& terms, Time deadline, Finding& finding);
  Task<Cause> await_end(Bytes key, const Intent& intent, Waiter waiter, Fate& fate);
  bool takes_writes(Bytes key) const;
  bool can_end(Bytes key, const Intent& intent) const {
    return takes_writes(key) && takes_writes(intent.anchor);
  }
  bool is_old(int64_t time_ms) const;
  bool is_abandoned(const Guard& guard) const;
  Task<> run_sweep(std::set<std::string, std::less<>>::iterator key);

  Host& host_;
  uint64_t salt_ = 0;  // From the system. It serves only for the turn in which it was drawn.
  Timer end_of_salt_{host_.env, [] {}};
  std::set<std::string, std::less<>> sweeping_;
  WaitList wait_list_{host_};
  Scope background_;
};

}  // namespace tessera
