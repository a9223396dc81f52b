#include "format/byte_check.h"

namespace tessera {
namespace {

Word shifted(uint64_t bits, size_t count) {
  return count < 64 ? Word{bits << count, 0} : Word{0, bits << (count - 64)};
}

}  // namespace

std::vector<Word> byte_check_neighbours(Word damaged) {
  std::vector<Word> neighbours;
  const auto consider = [&](Word flips) {
    if (passes_byte_check(damaged ^ flips)) neighbours.push_back(damaged ^ flips);
  };
  for (size_t byte = 0; byte < kWordBytes; ++byte) {
    for (uint64_t flips = 1; flips < 256; ++flips) consider(shifted(flips, byte * 8));
  }
  for (size_t first = 0; first < kWordBytes * 8; ++first) {
    for (size_t second = 0; second < first - (first % 8); ++second)
      consider(shifted(1, first) ^ shifted(1, second));
  }
  return neighbours;
}

}  // namespace tessera
