// Bytes that are added at one end and taken from the other, and are always contiguous.
#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.h"

namespace tessera::gateway {

class Buffer {
 public:
  Bytes bytes() const { return {data_.get() + start_, size()}; }
  size_t size() const { return end_ - start_; }
  bool empty() const { return size() == 0; }
  size_t capacity() const { return capacity_; }

  // At least `wanted` bytes to fill and then commit(). It may move the contents.
  MutableBytes room(size_t wanted) {
    if (capacity_ - end_ < wanted) make_room(wanted);
    return {data_.get() + end_, capacity_ - end_};
  }
  void commit(size_t count) { end_ += count; }
  void append(Bytes more) { commit(more.copy(room(more.size()).data(), more.size())); }

  void drop(size_t count) {
    start_ += count;
    if (empty()) start_ = end_ = 0;
  }
  // Gives back memory that the contents do not need.
  void trim() {
    if (capacity_ > 4 * size()) move_to(size());
  }

 private:
  void make_room(size_t wanted) {
    // Sliding only when that frees as much as it moves keeps the cost for each byte constant.
    if (start_ >= size() && capacity_ - size() >= wanted) {
      std::memcpy(data_.get(), data_.get() + start_, size());
      end_ = size();
      start_ = 0;
    } else {
      move_to(std::max(capacity_, 2 * size() + wanted));
    }
  }

  void move_to(size_t capacity) {
    auto fresh = std::make_unique_for_overwrite<char[]>(capacity);
    end_ = bytes().copy(fresh.get(), size());
    start_ = 0;
    data_ = std::move(fresh);
    capacity_ = capacity;
  }

  std::unique_ptr<char[]> data_;
  size_t capacity_ = 0;
  size_t start_ = 0;
  size_t end_ = 0;
};

}  // namespace tessera::gateway
