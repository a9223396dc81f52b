#include "bench/shared.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include "base/bytes.h"
#include "net/descriptor.h"

namespace tessera::bench {
namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;

}  // namespace

SharedMapping::SharedMapping(size_t bytes) : bytes_(round_up(bytes + 1, kHugePageBytes)) {
  // Huge pages need an aligned address, so reserve a wider range and keep the aligned part.
  constexpr int kFlags = MAP_ANONYMOUS | MAP_NORESERVE;
  void* range = mmap(nullptr, bytes_ + kHugePageBytes, PROT_NONE, kFlags | MAP_PRIVATE, -1, 0);
  net::or_throw(range == MAP_FAILED ? -1 : 0, "mmap");
  const auto address = reinterpret_cast<uintptr_t>(range);
  const size_t before = round_up(address, kHugePageBytes) - address;
  char* aligned = static_cast<char*>(range) + before;
  if (before > 0) munmap(range, before);
  munmap(aligned + bytes_, kHugePageBytes - before);
  start_ = mmap(aligned, bytes_, PROT_READ | PROT_WRITE, kFlags | MAP_SHARED | MAP_FIXED, -1, 0);
  net::or_throw(start_ == MAP_FAILED ? -1 : 0, "mmap");
}

SharedMapping::~SharedMapping() { munmap(start_, bytes_); }

// Both are advice: a kernel that declines leaves the memory correct, and a little slower.
void SharedMapping::use_huge_pages() const {
  map_ahead();
  madvise(start_, bytes_, MADV_COLLAPSE);
}

void SharedMapping::map_ahead() const { madvise(start_, bytes_, MADV_POPULATE_WRITE); }

}  // namespace tessera::bench
