// A write that has ended as unknown may still be applied, and a read does not change that. Its client would
// read the old value, send the command again, and have it applied twice. The same library client's next write
// of the key does settle it, even one that changes nothing. So the gateway makes such a write, and all its
// threads hold back their commands on the key meanwhile.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/bytes.h"

namespace tessera::gateway {

// Any thread may use it.
class UnsettledKeys {
 public:
  // A command that has not ended may hold its keys too. It waits only for holds with earlier turns.
  using Turn = uint64_t;
  static constexpr Turn kFirst = 0;
  static constexpr Turn kLast = ~Turn{0};
  using Hold = std::pair<size_t, Turn>;
  static Hold hold_of(Bytes key, Turn turn = kFirst) { return {std::hash<Bytes>()(key), turn}; }

  Turn next_turn() { return ++turns_; }

  void add(Hold hold) {
    const std::scoped_lock lock(mutex_);
    holds_.insert(hold);
    ++count_;
  }

  void remove(Hold hold) {
    const std::scoped_lock lock(mutex_);
    holds_.erase(holds_.find(hold));
    --count_;
  }

  bool is_held_before(Bytes key, Turn turn) const {
    if (count_ == 0) return false;
    const std::scoped_lock lock(mutex_);
    const auto first = holds_.lower_bound(hold_of(key));
    return !asked_.empty() || (first != holds_.end() && *first < hold_of(key, turn));
  }

  // A resend can get UNKNOWN before its first sending's thread has seen that client leave. So every thread is
  // asked to add the keys of such writes as it has in flight, and any key counts as unsettled until all have
  // answered.
  void ask_all_threads() {
    const std::scoped_lock lock(mutex_);
    for (const auto& [thread, ask] : threads_) {
      if (!asked_.insert(thread).second) continue;
      ++count_;
      ask();
    }
  }

  // `ask` is called on any thread, and must have this one call answer().
  void join(std::function<void()> ask) {
    const std::scoped_lock lock(mutex_);
    threads_[std::this_thread::get_id()] = std::move(ask);
  }

  void answer() {
    const std::scoped_lock lock(mutex_);
    count_ -= asked_.erase(std::this_thread::get_id());
  }

  void leave() {
    const std::scoped_lock lock(mutex_);
    threads_.erase(std::this_thread::get_id());
    count_ -= asked_.erase(std::this_thread::get_id());
  }

 private:
  mutable std::mutex mutex_;
  std::multiset<Hold> holds_;
  std::atomic<Turn> turns_ = kFirst;
  std::map<std::thread::id, std::function<void()>> threads_;
  std::set<std::thread::id> asked_;
  std::atomic<size_t> count_ = 0;  // Of the holds and the threads that have been asked.
};

}  // namespace tessera::gateway
