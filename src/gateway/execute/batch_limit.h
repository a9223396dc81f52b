// How many of a connection's commands to commit together.
//
// A batch that conflicts has wasted its round trips, and has held up other writers of its keys. So the limit
// falls quickly and rises slowly, as TCP's window does. A small transaction is no faster than its writes one
// by one, so a connection that cannot keep a larger one up makes single writes for a while.
#pragma once

#include <algorithm>

namespace tessera::gateway {

class BatchLimit {
 public:
  size_t commands() const { return limit_; }

  void on_conflict(size_t commands) {
    limit_ = commands / 2 < kLeast ? 1 : commands / 2;
    wait_ = limit_ == 1 ? kSingleWrites : 0;
  }

  void on_success(size_t commands) {
    if (wait_ > 0) {
      --wait_;
    } else if (commands == limit_) {
      limit_ = std::clamp<size_t>(limit_ + limit_ / 2, kLeast, kMost);
    }
  }

 private:
  static constexpr size_t kLeast = 8;
  static constexpr size_t kMost = 1024;
  static constexpr size_t kSingleWrites = 128;

  size_t limit_ = 64;
  size_t wait_ = 0;  // In batches that succeed.
};

}  // namespace tessera::gateway
