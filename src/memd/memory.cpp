#include "memd/memory.h"

#include <sys/mman.h>

#include <memory>
#include <thread>
#include <vector>

#include "net/descriptor.h"

namespace tessera::memd {
namespace {

constexpr uint64_t kPageBytes = 4 * kKiB;
constexpr uint64_t kHugePageBytes = 2 * kMiB;

}  // namespace

Mapping::Mapping(uint64_t size) {
  size_t space = size + kHugePageBytes;
  void* start = ::mmap(nullptr, space, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) net::or_throw(-1, "cannot allocate " + std::to_string(size) + " bytes");
  mapped_ = {static_cast<char*>(start), space};
  bytes_ = {static_cast<char*>(std::align(kHugePageBytes, size, start, space)), size};
  // Writing a core file would keep the port open, and so delay the failover.
  ::madvise(mapped_.data(), mapped_.size(), MADV_DONTDUMP);
}

Mapping::~Mapping() { ::munmap(mapped_.data(), mapped_.size()); }

void prepare_region(MutableBytes region, uint32_t prefault_threads) {
  // With small pages nearly every verb would also miss the TLB.
  ::madvise(region.data(), region.size(), MADV_HUGEPAGE);
  std::vector<std::jthread> threads;
  for (uint32_t i = 0; i < prefault_threads; ++i) {
    const uint64_t share = round_up(divide_up(region.size(), prefault_threads), kHugePageBytes);
    threads.emplace_back([region, from = i * share, to = std::min((i + 1) * share, region.size())] {
      for (uint64_t at = from; at < to; at += kPageBytes) static_cast<volatile char&>(region[at]) = 0;
    });
  }
}

}  // namespace tessera::memd
