// Recycles small blocks (coroutine frames, requests, records) on the calling thread. They are cut from huge
// pages and fetched ahead, because a client that wakes once a tick finds its caches and its TLB cold.
// The memory is kept for later blocks, and never returned to the system.
#pragma once

#include <cstddef>
#include <vector>

namespace tessera {
namespace pool {

void* allocate(size_t bytes);
void release(void* block, size_t bytes);

template <class T>
struct Allocator {
  using value_type = T;

  Allocator() = default;
  template <class Other>
  explicit Allocator(const Allocator<Other>& /*other*/) {}

  T* allocate(size_t count) { return static_cast<T*>(pool::allocate(count * sizeof(T))); }
  void deallocate(T* block, size_t count) { release(static_cast<void*>(block), count * sizeof(T)); }
  friend bool operator==(Allocator, Allocator) = default;
};

}  // namespace pool

struct Pooled {
  static void* operator new(size_t bytes) { return pool::allocate(bytes); }
  static void operator delete(void* block, size_t bytes) { pool::release(block, bytes); }
};

template <class T>
using PooledVector = std::vector<T, pool::Allocator<T>>;

}  // namespace tessera
