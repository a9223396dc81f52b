#include "faults/damage.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <vector>

#include "base/bytes.h"
#include "base/random.h"
#include "format/slot.h"
#include "net/descriptor.h"

namespace tessera::faults {
namespace {

constexpr uint64_t kPageBytes = 4 * kKiB;

struct Mapping {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// The server keeps its region, and nothing else of that size, out of core files.
Mapping region_of(pid_t server) {
  std::ifstream maps("/proc/" + std::to_string(server) + "/smaps");
  Mapping mapping;
  for (std::string line; std::getline(maps, line);) {
    char dash = 0;
    Mapping next;
    if (std::istringstream(line) >> std::hex >> next.begin >> dash >> next.end && dash == '-') mapping = next;
    if (line.starts_with("VmFlags:") && line.find(" dd") != std::string::npos &&
        mapping.end - mapping.begin == 512 * kMiB) {
      return mapping;
    }
  }
  throw std::runtime_error("the server has no region");
}

using Page = std::array<Word, kPageBytes / kWordBytes>;

struct Contents {
  Pages kind;
  std::vector<size_t> words_in_use;
};

// A copy's words are XORed with a mask, which cancels in the XOR of two of them. So any two slots of an index
// pass the slot's check together, and any two unused ones show no fingerprint. In a table the empty entries
// repeat, and no word repeats in a page of values or parity.
Contents contents_of(const Page& page) {
  const auto pair = std::ranges::adjacent_find(page);
  const bool is_table = pair != page.end();
  const bool is_index =
      !is_table && std::ranges::all_of(page, [&](Word word) { return passes_byte_check(word ^ page[0]); });
  const auto in_use = [&](Word word) {
    const auto is_alike = [&](Word other) { return Slot(word ^ other).fingerprint() == 0; };
    return is_index ? std::ranges::count_if(page, is_alike) == 1 : !is_table || word != *pair;
  };
  Contents contents{.kind = is_table || is_index ? Pages::kOfIndexes : Pages::kOfBlocks};
  for (size_t i = 0; i < page.size(); ++i) {
    if (in_use(page[i])) contents.words_in_use.push_back(i);
  }
  return contents;
}

}  // namespace

size_t damage(pid_t server, Pages kind, size_t stride) {
  const Mapping region = region_of(server);
  const std::string path = "/proc/" + std::to_string(server) + "/mem";
  const net::Descriptor memory(net::or_throw(open(path.c_str(), O_RDWR | O_CLOEXEC), path));
  Random random(1);
  Page page{};
  size_t found = 0;
  for (uint64_t address = region.begin; address < region.end; address += kPageBytes) {
    net::or_throw(pread(memory.get(), page.data(), kPageBytes, address), path);
    const auto [its_kind, in_use] = contents_of(page);
    if (its_kind != kind || in_use.empty() || ++found % stride != 0) continue;
    const size_t victim = in_use[random.below(in_use.size())];
    const uint64_t offset = victim * kWordBytes + random.below(kWordBytes);
    const auto flipped = static_cast<char>(bytes_in(page)[offset] ^ 1 << random.below(8));
    net::or_throw(pwrite(memory.get(), &flipped, 1, address + offset), path);
  }
  return found / stride;
}

}  // namespace tessera::faults
