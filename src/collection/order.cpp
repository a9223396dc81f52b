#include "collection/order.h"

#include <xxhash.h>

#include <limits>

#include "words/refusal.h"

namespace tessera::collection {

uint64_t number_of_name(Bytes name) { return XXH3_64bits(name.data(), name.size()) % kNameNumbers; }

std::string label_of(Key key) {
  const auto length = static_cast<FractionLength>(key.rest.size());
  return std::string(bytes_of(key.number)).append(bytes_of(length)).append(key.rest);
}

// No fraction ends in a zero, so there is always room before it. Insertions tend to follow each other, so one
// beside the last takes the next byte and not the middle one. They then add a byte only 128 at a time.
std::string label_between(Key before, Key after) {
  constexpr int kBeyond = 256;
  std::string fraction;
  for (bool is_bounded = before.number == after.number;;) {
    const size_t at = fraction.size();
    if (at == std::numeric_limits<FractionLength>::max())
      throw Overrun("ERR too many elements have been inserted at this one place of the list");
    const bool has_low = at < before.rest.size();
    const int low = has_low ? static_cast<uint8_t>(before.rest[at]) : 0;
    const int high = is_bounded && at < after.rest.size() ? static_cast<uint8_t>(after.rest[at]) : kBeyond;
    if (high - low >= 2) {
      fraction += static_cast<char>(has_low == (high != kBeyond) ? (low + high) / 2
                                    : has_low                    ? low + 1
                                                                 : high - 1);
      return label_of({before.number, fraction});
    }
    fraction += static_cast<char>(low);
    is_bounded = is_bounded && low == high;
  }
}

}  // namespace tessera::collection
