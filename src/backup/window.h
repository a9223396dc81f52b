// How many blocks of the file the threads of a restore may have under way together. Over a slow link, too
// many would share it until all their puts had failed.
#pragma once

#include <algorithm>
#include <mutex>

#include "backup/crew.h"

namespace tessera::backup {

class Window {
 public:
  // A put must end well before a keeper closes its chunk of the log.
  static constexpr std::chrono::seconds kSlow{1};

  explicit Window(size_t most) : most_(most) {}

  // False if there is no room for another block.
  bool try_take() {
    const std::scoped_lock lock(mutex_);
    if (taken_ >= size_) return false;
    ++taken_;
    return true;
  }
  // `longest_wait` is the longest that the block's thread went without an answer meanwhile.
  void give_back(Clock::duration longest_wait) {
    const std::scoped_lock lock(mutex_);
    size_ = longest_wait > kSlow ? std::max<size_t>(size_ / 2, 1) : std::min(size_ + 1, most_);
    --taken_;
    progress_at_ = Clock::now();
  }
  // When any thread last finished a block.
  Clock::time_point progress_at() const {
    const std::scoped_lock lock(mutex_);
    return progress_at_;
  }

 private:
  mutable std::mutex mutex_;
  size_t most_;
  size_t size_ = 1;
  size_t taken_ = 0;
  Clock::time_point progress_at_ = Clock::now();
};

}  // namespace tessera::backup
