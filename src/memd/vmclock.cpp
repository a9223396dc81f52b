#include "memd/vmclock.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#ifdef __x86_64__
#include <cpuid.h>
#endif

#include <array>

#include "net/descriptor.h"

namespace tessera::memd {
namespace {

// The fields of struct vmclock_abi that matter here. Debian 12 lacks its header, linux/vmclock-abi.h.
struct Page {
  static constexpr uint32_t kMagic = 0x4b4c4356;
  static constexpr uint64_t kHasGeneration = 1 << 8;

  uint32_t magic;
  std::array<char, 20> before_flags;
  uint64_t flags;
  std::array<char, 72> before_generation;
  std::atomic<uint64_t> generation;
};
static_assert(offsetof(Page, flags) == 24 && offsetof(Page, generation) == 104);

}  // namespace

const std::atomic<uint64_t>& map_generation(const std::string& device) {
  const net::Descriptor file(net::or_throw(::open(device.c_str(), O_RDONLY | O_CLOEXEC), device));
  Page copy{};
  if (::read(file.get(), &copy, sizeof copy) != sizeof copy || copy.magic != Page::kMagic ||
      (copy.flags & Page::kHasGeneration) == 0)
    throw std::runtime_error(device + " does not count this machine's restores");
  // The kernel maps only one whole page, and only for reading.
  const void* const page = ::mmap(nullptr, ::getpagesize(), PROT_READ, MAP_SHARED, file.get(), 0);
  if (page == MAP_FAILED) net::or_throw(-1, device);
  return static_cast<const Page*>(page)->generation;
}

bool may_be_virtual() {
#ifdef __x86_64__
  constexpr unsigned kHypervisorBit = 1U << 31;
  unsigned eax = 0;
  unsigned ebx = 0;
  unsigned ecx = 0;
  unsigned edx = 0;
  return __get_cpuid(1, &eax, &ebx, &ecx, &edx) == 0 || (ecx & kHypervisorBit) != 0;
#else
  return true;
#endif
}

}  // namespace tessera::memd
