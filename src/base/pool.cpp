#include "base/pool.h"

#include <array>
#include <cstdlib>
#include <new>

namespace tessera::pool {
namespace {

constexpr size_t kStepBytes = 128;
#if __has_feature(address_sanitizer)
constexpr size_t kLargestBytes = 0;  // Recycling would hide a use after free.
#else
constexpr size_t kLargestBytes = 4096;
#endif
constexpr size_t kKeptBytes = size_t{8} << 20;

struct Block {
  Block* next;
};

struct FreeLists {
  std::array<Block*, (kLargestBytes / kStepBytes) + 2> heads{};
  size_t kept_bytes = 0;

  ~FreeLists() {
    for (Block*& head : heads) {
      while (Block* block = head) {
        head = block->next;
        ::operator delete(block);
      }
    }
    kept_bytes = kKeptBytes;  // A client closed after this, by a static destructor, frees directly.
  }
};

thread_local FreeLists lists;

size_t steps_for(size_t bytes) { return (bytes / kStepBytes) + 1; }

}  // namespace

void* allocate(size_t bytes) {
  if (bytes >= kLargestBytes) return ::operator new(bytes);
  const size_t steps = steps_for(bytes);
  FreeLists& mine = lists;
  Block* block = mine.heads[steps];
  if (block == nullptr) return ::operator new(steps * kStepBytes);
  mine.heads[steps] = block->next;
  __builtin_prefetch(block->next, 1);
  mine.kept_bytes -= steps * kStepBytes;
  return block;
}

void release(void* block, size_t bytes) {
  FreeLists& mine = lists;
  if (bytes >= kLargestBytes || mine.kept_bytes >= kKeptBytes) return ::operator delete(block);
  const size_t steps = steps_for(bytes);
  mine.heads[steps] = new (block) Block{mine.heads[steps]};
  mine.kept_bytes += steps * kStepBytes;
}

}  // namespace tessera::pool
