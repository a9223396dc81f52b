// Bytes that are added at one end and taken from the other, and are always contiguous.
#pragma once

#include <algorithm>
#include <memory>

#include "gateway/memory.h"

namespace tessera::gateway {

class Buffer {
 public:
  explicit Buffer(Account& account) : charge_(account) {}

  Bytes bytes() const { return {data_.get() + start_, size()}; }
  size_t size() const { return end_ - start_; }
  bool empty() const { return size() == 0; }

  // Up to `wanted` bytes to fill and then commit(). There may be none if memory is short, unless the buffer
  // is small. It may move the contents.
  MutableBytes room(size_t wanted) {
    if (capacity_ - end_ < wanted) make_room(wanted);
    return {data_.get() + end_, std::min(wanted, capacity_ - end_)};
  }
  void commit(size_t count) { end_ += count; }

  void drop(size_t count) {
    start_ += count;
    if (empty()) start_ = end_ = 0;
  }
  // Gives back memory that the contents do not need.
  void trim() {
    if (capacity_ > 4 * size()) move_to(size());
  }

 private:
  static constexpr size_t kLeastRoom = 16 * kKiB;

  void make_room(size_t wanted) {
    // Sliding only when that frees a good part of what it moves keeps the cost for each byte constant.
    const bool slides = start_ >= size() / 4 && capacity_ - size() >= wanted;
    const size_t larger = size() + size() / 2 + wanted;
    if (!slides && charge_.ask(capacity_ + larger)) return move_to(larger);
    if (start_ < size() / 16 && size() > kScantBytes) return;
    if (start_ > 0) std::memmove(data_.get(), data_.get() + start_, size());
    end_ -= std::exchange(start_, 0);
    if (end_ == capacity_ && size() <= kScantBytes) move_to(size() + kLeastRoom);
  }

  void move_to(size_t capacity) {
    auto fresh = std::make_unique_for_overwrite<char[]>(capacity);
    end_ = bytes().copy(fresh.get(), size());
    start_ = 0;
    data_ = std::move(fresh);
    capacity_ = capacity;
    charge_.set(capacity);
  }

  Charge charge_;
  std::unique_ptr<char[]> data_;
  size_t capacity_ = 0;
  size_t start_ = 0;
  size_t end_ = 0;
};

}  // namespace tessera::gateway
