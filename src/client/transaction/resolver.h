// What any client does about the work of transactions that it meets: it reads past their intents, waits for
// them, and finishes or undoes what their owners have left.
#pragma once

#include <set>
#include <unordered_map>

#include "client/transaction/queue.h"
#include "client/transaction/wait_list.h"

namespace tessera {

constexpr Cause kOutrun{TESSERA_UNAVAILABLE, "transactions kept the key until the deadline"};

// A key as a linearizable get shows it.
struct Reading {
  Cause cause;  // TESSERA_OK, also for an absent key.
  KeyContents contents;
  Buffer owner;
  tessera_version version{};  // Of the value, or of an absent key's mark.
  // If two readings of a key have the same one, and it is not zero, the key did not change between them.
  Word stamp;
  Bytes request_ids;
};

// Who may have to wait for another transaction.
struct Waiter {
  Time deadline;
  // Set for a transaction that holds keys. It waits only for those of a higher number, so waits form no
  // cycle. In place of any other wait it gets kMetIntent, and must let its keys go.
  std::optional<uint64_t> priority;
};

class Resolver {
 public:
  using KeyWrite = std::unique_ptr<Submission>;  // It has no role yet.
  using Writes = PooledVector<KeyWrite>;

  explicit Resolver(Host& host) : host_(host) {}

  Task<> read_all(std::span<const Bytes> keys, Waiter waiter, std::vector<Reading>& readings);
  // Goes on from a get that has ended.
  Task<> read_past(const Submission& get, Waiter waiter, Reading& reading);

  // Waits until the key's present intent, if it has one, has been finished or undone.
  Task<Cause> clear(Bytes key, Waiter waiter);
  // Clears the key, and collects those of its decisions that are at least so old.
  Task<> sweep(Bytes key, Time deadline, Duration age);

  // Finishes or undoes the intents of one of this client's own attempts, in the background.
  // With no `committed`, the outcome of its commit is unknown.
  void tidy_up(Attempt attempt, KeyWrite anchor, Writes keys, std::optional<bool> committed);
  // New for each call, also in a copy of this process.
  TransactionId new_id();
  TransactionQueue& queue() { return queue_; }
  WaitList& wait_list() { return wait_list_; }
  bool idle() const { return background_.empty(); }

 private:
  struct Hash {
    size_t operator()(TransactionId id) const { return id.word.high; }
  };

  Task<Cause> look_at_anchor(const Intent& intent, std::optional<Bytes> key, Time deadline, Fate& fate);
  Task<Cause> await_end(Bytes key, const Intent& intent, Waiter waiter);
  Task<bool> finish_and_collect(const Attempt& attempt, KeyWrite anchor, Writes keys, Time deadline);
  Task<> run_tidy_up(Attempt attempt, KeyWrite anchor, Writes keys, std::optional<bool> committed);
  void sweep_if_abandoned(Bytes key, const Guard& guard);
  Task<> run_sweep(std::set<std::string, std::less<>>::iterator key);

  Host& host_;
  // The own attempts that are being tidied up. Their fates need no look at their anchors.
  std::unordered_map<TransactionId, Fate, Hash, std::equal_to<>,
                     pool::Allocator<std::pair<const TransactionId, Fate>>>
      ended_;
  uint64_t salt_ = 0;  // From the system. It serves only for the turn in which it was drawn.
  Timer end_of_salt_{host_.env(), [] {}};
  std::set<std::string, std::less<>> sweeping_;
  TransactionQueue queue_;
  WaitList wait_list_{host_};
  Scope background_;
};

}  // namespace tessera
