#include "base/pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <mutex>
#include <new>
#include <utility>

namespace tessera::pool {
namespace {

constexpr size_t kLineBytes = 64;
constexpr size_t kSmallBytes = 4096;  // Up to here sizes go by lines, and then by powers of two.
constexpr size_t kSlabBytes = size_t{2} << 20;
#if __has_feature(address_sanitizer)
constexpr size_t kLargestBytes = 0;  // Recycling would hide a use after free.
#else
constexpr size_t kLargestBytes = kSlabBytes / 2;
#endif
constexpr size_t kClasses = (kSmallBytes / kLineBytes) + 16;
// A thread that frees what another allocates passes the blocks on in lots of this size.
constexpr size_t kLotBytes = size_t{4} << 20;
constexpr size_t kFetchedAheadBytes = 1536;

struct Block {
  Block* next;
};

struct FreeList {
  Block* head = nullptr;
  size_t bytes = 0;
};

// What threads have passed on, or left when they ended.
struct Depot {
  std::mutex mutex;
  std::array<std::vector<FreeList>, kClasses> lots;
  char* slab = nullptr;
  size_t slab_left = 0;
};

// Never destroyed, because a static destructor may still close a client.
Depot& depot() {
  static auto* const depot = new Depot;
  return *depot;
}

thread_local std::array<FreeList, kClasses> lists;

void pass_on(size_t size_class, FreeList& list) {
  const std::scoped_lock lock(depot().mutex);
  if (list.head != nullptr) depot().lots[size_class].push_back(std::exchange(list, {}));
}

struct AtThreadEnd {
  ~AtThreadEnd() {
    for (size_t size_class = 0; size_class < kClasses; ++size_class) pass_on(size_class, lists[size_class]);
  }
};

void pass_on_at_thread_end() { thread_local const AtThreadEnd at_end; }

std::pair<size_t, size_t> class_and_size(size_t bytes) {
  if (bytes > kSmallBytes)
    return {(kSmallBytes / kLineBytes) + std::bit_width((bytes - 1) / kSmallBytes), std::bit_ceil(bytes)};
  const size_t lines = std::max<size_t>((bytes + kLineBytes - 1) / kLineBytes, 1);
  return {lines, lines * kLineBytes};
}

[[gnu::noinline]] void refill(size_t size_class, size_t size, FreeList& list) {
  pass_on_at_thread_end();
  Depot& shared = depot();
  const std::scoped_lock lock(shared.mutex);
  if (auto& lots = shared.lots[size_class]; !lots.empty()) {
    list = lots.back();
    lots.pop_back();
    return;
  }
  if (shared.slab_left < size) {
    shared.slab = static_cast<char*>(::operator new(kSlabBytes, std::align_val_t{kSlabBytes}));
    shared.slab_left = kSlabBytes;
    madvise(shared.slab, kSlabBytes, MADV_HUGEPAGE);
  }
  list.bytes = std::clamp<size_t>(2 * kSmallBytes / size, 1, shared.slab_left / size) * size;
  for (size_t at = list.bytes; at > 0; at -= size) list.head = new (shared.slab + at - size) Block{list.head};
  shared.slab += list.bytes;
  shared.slab_left -= list.bytes;
}

}  // namespace

void* allocate(size_t bytes) {
  if (bytes > kLargestBytes || kLargestBytes == 0) return ::operator new(bytes, std::align_val_t{kLineBytes});
  const auto [size_class, size] = class_and_size(bytes);
  FreeList& list = lists[size_class];
  if (list.head == nullptr) refill(size_class, size, list);
  Block* block = std::exchange(list.head, list.head->next);
  list.bytes -= size;
  if (list.head != nullptr) {
    const char* next = reinterpret_cast<const char*>(list.head);
    for (size_t at = 0; at < std::min(size, kFetchedAheadBytes); at += kLineBytes)
      __builtin_prefetch(next + at, 1);
  }
  return block;
}

void release(void* block, size_t bytes) {
  if (bytes > kLargestBytes || kLargestBytes == 0)
    return ::operator delete(block, std::align_val_t{kLineBytes});
  const auto [size_class, size] = class_and_size(bytes);
  FreeList& list = lists[size_class];
  if (list.bytes >= kLotBytes) pass_on(size_class, list);
  if (list.head == nullptr) pass_on_at_thread_end();
  list.head = new (block) Block{list.head};
  list.bytes += size;
}

}  // namespace tessera::pool
