#include "base/pool.h"

#include <pthread.h>
#include <sys/mman.h>

#include <boost/intrusive/list.hpp>
#include <memory>
#include <mutex>
#include <utility>

namespace tessera::pool::detail {
namespace {

constexpr size_t kSlabBytes = size_t{2} << 20;
// malloc gives a large block back to the system, and touching its pages again costs more than sending them.
constexpr size_t kKeptLargeBytes = kLargestBytes == 0 ? 0 : size_t{32} << 20;

// The depot's lists run through the free blocks themselves, so that releasing a block needs no memory.
struct LargeBlock : boost::intrusive::list_base_hook<> {
  size_t bytes = 0;
};

// The first block of a free list that was passed on.
struct Lot {
  Block block;
  size_t bytes;
  Lot* next;
};
static_assert(sizeof(Lot) <= kLineBytes);

size_t large_size(size_t bytes) {
  return kLargestBytes == 0 ? bytes : bytes + (-bytes & (kLargestBytes / 2 - 1));
}

// What threads have passed on, or left when they ended.
struct Depot {
  std::mutex mutex;
  std::array<Lot*, kClasses> lots{};
  char* slab = nullptr;
  size_t slab_left = 0;
  boost::intrusive::list<LargeBlock> large;  // The latest first.
  size_t large_bytes = 0;
};

// Never destroyed, because a static destructor may still close a client.
Depot& depot() {
  alignas(Depot) static std::array<char, sizeof(Depot)> room;
  static auto* const depot = new (room.data()) Depot;
  return *depot;
}

// A child could inherit the lock as held by a thread that it does not have, so it starts afresh. To hold the
// lock across the fork would deadlock with a host whose own handler waits for a thread that is in the
// library.
[[maybe_unused]] const int kForksAreGuarded =
    (depot(), pthread_atfork(nullptr, nullptr, [] { std::construct_at(&depot()); }));

// Unlike the destructor of a thread_local, this runs after those of the host, which may still close a client.
void end_thread(void* mine) {
  for (size_t size_class = 0; size_class < kClasses; ++size_class) pass_on(size_class, (*lists)[size_class]);
  lists = nullptr;
  delete static_cast<FreeLists*>(mine);
}

const pthread_key_t* key_of_thread_end() {
  static pthread_key_t key;
  static const bool has_key = pthread_key_create(&key, end_thread) == 0;
  return has_key ? &key : nullptr;
}

// A child that was forked while another thread made the key would wait for that for ever.
[[maybe_unused]] const pthread_key_t* const kMadeAtLoad = key_of_thread_end();

}  // namespace

bool start_thread() noexcept {
  lists = new (std::nothrow) FreeLists;
  if (const pthread_key_t* key = key_of_thread_end()) pthread_setspecific(*key, lists);
  return lists != nullptr;
}

void pass_on(size_t size_class, FreeList& list) noexcept {
  if (list.head == nullptr) return;
  const std::scoped_lock lock(depot().mutex);
  Lot*& first = depot().lots[size_class];
  const FreeList passed = std::exchange(list, {});
  Block* const second = passed.head->next;
  first = new (passed.head) Lot{{second}, passed.bytes, first};
}

void refill(size_t size_class, size_t size, FreeList& list) {
  Depot& shared = depot();
  const std::scoped_lock lock(shared.mutex);
  if (Lot*& first = shared.lots[size_class]; first != nullptr) {
    list = {&first->block, first->bytes};
    first = first->next;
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

void* allocate_large(size_t bytes) {
  const size_t size = large_size(bytes);
  if (Depot& shared = depot(); size < kKeptLargeBytes / 4) {
    const std::scoped_lock lock(shared.mutex);
    if (const auto kept = std::ranges::find(shared.large, size, &LargeBlock::bytes);
        kept != shared.large.end()) {
      void* const block = &*kept;
      shared.large.erase(kept);
      shared.large_bytes -= size;
      return block;
    }
  }
  return ::operator new(size, std::align_val_t{kLineBytes});
}

void release_large(void* block, size_t bytes) noexcept {
  const size_t size = large_size(bytes);
  if (size >= kKeptLargeBytes / 4) return ::operator delete(block, std::align_val_t{kLineBytes});
  Depot& shared = depot();
  const std::scoped_lock lock(shared.mutex);
  shared.large.push_front(*new (block) LargeBlock{{}, size});
  for (shared.large_bytes += size; shared.large_bytes > kKeptLargeBytes;) {
    LargeBlock& oldest = shared.large.back();
    shared.large.pop_back();
    shared.large_bytes -= oldest.bytes;
    ::operator delete(&oldest, std::align_val_t{kLineBytes});
  }
}

}  // namespace tessera::pool::detail

void tessera::pool::prefer_huge_pages(char* block, size_t bytes) {
  void* start = block;
  if (std::align(detail::kSlabBytes, detail::kSlabBytes, start, bytes) != nullptr)
    madvise(start, bytes / detail::kSlabBytes * detail::kSlabBytes, MADV_HUGEPAGE);
}
