// Memory that a benchmark shares with the processes it forks. No server ever sees it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>

namespace tessera::bench {

class SharedMapping {
 public:
  explicit SharedMapping(size_t bytes);
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  // For memory that is read at random: the parent asks for huge pages, and each child maps all of it ahead,
  // so that neither TLB misses nor page faults are counted as the store's work.
  void use_huge_pages() const;
  void map_ahead() const;

 protected:
  void* start() const { return start_; }

 private:
  size_t bytes_;
  void* start_;
};

// An array that starts as zero bytes, and takes memory only where it is touched.
template <class T>
class Shared : public SharedMapping {
 public:
  explicit Shared(size_t count = 1) : SharedMapping(count * sizeof(T)), count_(count) {}

  T& operator[](size_t index) const { return static_cast<T*>(start())[index]; }
  T& operator*() const { return (*this)[0]; }
  T* operator->() const { return &(*this)[0]; }
  std::span<T> all() const { return {&(*this)[0], count_}; }

 private:
  size_t count_;
};

template <class T>
void raise_to(std::atomic<T>& cell, T value) {
  T seen = cell.load();
  while (seen < value && !cell.compare_exchange_weak(seen, value)) {
  }
}

// Keeps the first text that any process offers.
class FirstMessage {
 public:
  bool offer(std::string_view text) {
    if (taken_.exchange(true)) return false;
    text.copy(text_.data(), text_.size() - 1);
    return true;
  }
  std::string text() const { return text_.data(); }

 private:
  std::atomic<bool> taken_;
  std::array<char, 1024> text_;
};

}  // namespace tessera::bench
