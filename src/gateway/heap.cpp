#include "gateway/heap.h"

#include <malloc.h>
#include <unistd.h>

#include <fstream>
#include <mutex>

#include "base/bytes.h"

namespace tessera::gateway {

void configure_heap() {
  // NOLINTBEGIN(concurrency-mt-unsafe): it runs before the threads start.
  ::mallopt(M_MMAP_THRESHOLD, 2 * kMiB);
  ::mallopt(M_TRIM_THRESHOLD, 8 * kMiB);
  // NOLINTEND(concurrency-mt-unsafe)
}

void trim_heap(uint64_t resident_bytes) {
  // One trim serves all threads. Where another allocator stands in for the C library's, the first one also
  // sets that up, which no other may meet half done.
  static std::mutex trimming;
  const std::unique_lock lock(trimming, std::try_to_lock);
  if (!lock) return;
  uint64_t pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> resident_pages;
  if (resident_pages * ::getpagesize() > resident_bytes) ::malloc_trim(0);
}

}  // namespace tessera::gateway
