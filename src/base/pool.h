// Recycles small blocks (coroutine frames, requests, records) on the calling thread. They are cut from huge
// pages and fetched ahead, because a client that wakes once a tick finds its caches and its TLB cold.
// The memory is kept for later blocks, and never returned to the system.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <new>
#include <utility>
#include <vector>

namespace tessera {
namespace pool {

namespace detail {

constexpr size_t kLineBytes = 64;
constexpr size_t kSmallBytes = 4096;  // Up to here sizes go by lines, and then by powers of two.
constexpr size_t kClasses = (kSmallBytes / kLineBytes) + 16;
// A thread that frees what another allocates passes the blocks on in lots of this size. It may keep one lot
// of each class, so this bounds what a thread holds idle.
constexpr size_t kLotBytes = size_t{128} << 10;
constexpr size_t kFetchedAheadBytes = 1536;
#if __has_feature(address_sanitizer)
constexpr size_t kLargestBytes = 0;  // Recycling would hide a use after free.
#else
constexpr size_t kLargestBytes = size_t{1} << 20;
#endif

struct Block {
  Block* next;
  const void* ahead;  // The block that will be handed out a few after this one. It is only prefetched.
};

struct FreeList {
  Block* head = nullptr;
  size_t bytes = 0;
  std::array<const void*, 4> recent{};  // The last blocks that were released.
  size_t releases = 0;
};
using FreeLists = std::array<FreeList, kClasses>;

// One pointer, so that it fits the static thread-local storage that is left for a library loaded late.
[[gnu::tls_model("initial-exec")]] inline thread_local constinit FreeLists* lists = nullptr;

// False if there is no memory for this thread's lists.
bool start_thread() noexcept;
void refill(size_t size_class, size_t size, FreeList& list);
void pass_on(size_t size_class, FreeList& list) noexcept;
// Only the last few of these are kept.
void* allocate_large(size_t bytes);
void release_large(void* block, size_t bytes) noexcept;

constexpr std::pair<size_t, size_t> class_and_size(size_t bytes) {
  if (bytes > kSmallBytes)
    return {(kSmallBytes / kLineBytes) + std::bit_width((bytes - 1) / kSmallBytes), std::bit_ceil(bytes)};
  const size_t lines = std::max<size_t>((bytes + kLineBytes - 1) / kLineBytes, 1);
  return {lines, lines * kLineBytes};
}

inline void* allocate(size_t bytes) {
  if (bytes > kLargestBytes || kLargestBytes == 0) return allocate_large(bytes);
  const auto [size_class, size] = class_and_size(bytes);
  if (lists == nullptr && !start_thread()) throw std::bad_alloc();
  FreeList& list = (*lists)[size_class];
  if (list.head == nullptr) refill(size_class, size, list);
  Block* const block = list.head;
  list.head = block->next;
  list.bytes -= size;
  const char* next = static_cast<const char*>(block->ahead != nullptr ? block->ahead : block);
  for (size_t at = 0; at < std::min(size, kFetchedAheadBytes); at += kLineBytes)
    __builtin_prefetch(next + at, 1);
  return block;
}

// It allocates nothing, because destructors call it.
inline void release(void* block, size_t bytes) noexcept {
  if (bytes > kLargestBytes || kLargestBytes == 0) return release_large(block, bytes);
  const auto [size_class, size] = class_and_size(bytes);
  if (lists == nullptr && !start_thread()) {
    FreeList alone{new (block) Block{}, size};
    return pass_on(size_class, alone);
  }
  FreeList& list = (*lists)[size_class];
  if (list.bytes >= kLotBytes) pass_on(size_class, list);
  list.head =
      new (block) Block{list.head, std::exchange(list.recent[list.releases++ % list.recent.size()], block)};
  list.bytes += size;
}

}  // namespace detail

// Starts fetching a range into the cache.
inline void prefetch(const void* start, size_t bytes) {
  for (size_t at = 0; at < bytes; at += detail::kLineBytes)
    __builtin_prefetch(static_cast<const char*>(start) + at, 1);
}

using detail::allocate;
using detail::release;

// For a long-lived block of many megabytes that is read from end to end.
void prefer_huge_pages(char* block, size_t bytes);

template <class T>
struct Allocator {
  using value_type = T;
  static constexpr size_t kItemBytes = sizeof(T);  // NOLINT(bugprone-sizeof-expression): T may be a pointer.

  Allocator() = default;
  template <class Other>
  explicit Allocator(const Allocator<Other>& /*other*/) {}

  T* allocate(size_t count) { return static_cast<T*>(pool::allocate(count * kItemBytes)); }
  void deallocate(T* block, size_t count) { release(static_cast<void*>(block), count * kItemBytes); }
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
