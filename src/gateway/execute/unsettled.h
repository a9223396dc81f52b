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
#include <string>
#include <thread>

#include "base/bytes.h"

namespace tessera::gateway {

// Any thread may use it.
class UnsettledKeys {
 public:
  void add(Bytes key) {
    const std::scoped_lock lock(mutex_);
    keys_.emplace(key);
    ++count_;
  }

  void remove(Bytes key) {
    const std::scoped_lock lock(mutex_);
    keys_.erase(keys_.find(key));
    --count_;
  }

  bool contains(Bytes key) const {
    if (count_ == 0) return false;
    const std::scoped_lock lock(mutex_);
    return !asked_.empty() || keys_.contains(key);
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
  std::multiset<std::string, std::less<>> keys_;  // Once for each thread.
  std::map<std::thread::id, std::function<void()>> threads_;
  std::set<std::thread::id> asked_;
  std::atomic<size_t> count_ = 0;  // Of the keys and the threads that have been asked.
};

}  // namespace tessera::gateway
