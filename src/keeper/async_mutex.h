// A lock between coroutines of one thread. They get it in the order in which they asked.
#pragma once

#include "verbs/env.h"

namespace tessera {

class AsyncMutex {
 public:
  class [[nodiscard]] Guard {
   public:
    explicit Guard(AsyncMutex* mutex = nullptr, bool shared = false) : mutex_(mutex), shared_(shared) {}
    Guard(Guard&& other) noexcept : mutex_(std::exchange(other.mutex_, nullptr)), shared_(other.shared_) {}
    Guard& operator=(Guard&&) = delete;
    ~Guard() {
      if (mutex_ == nullptr) return;
      ++mutex_->releases_;
      if (!shared_) ++mutex_->sharers_turn_;
      mutex_->released_.notify();
    }

   private:
    AsyncMutex* mutex_;
    bool shared_;
  };

  explicit AsyncMutex(Env& env) : released_(env) {}

  // A coroutine that is destroyed while it waits here keeps the lock from all later ones, so they must be
  // destroyed together.
  Task<Guard> lock() {
    for (const uint64_t turn = asked_++; releases_ != turn;) co_await released_.wait();
    co_return Guard(this);
  }
  // Those who ask for this one after another hold it together.
  Task<Guard> lock_shared() {
    for (const uint64_t turn = asked_++; sharers_turn_ != turn;) co_await released_.wait();
    ++sharers_turn_;
    released_.notify();
    co_return Guard(this, true);
  }
  // If this is the same when a coroutine gets the lock alone as it was earlier, nobody has held it in
  // between.
  uint64_t releases() const { return releases_; }

 private:
  Signal released_;
  uint64_t asked_ = 0;
  uint64_t releases_ = 0;
  uint64_t sharers_turn_ = 0;
};

}  // namespace tessera
