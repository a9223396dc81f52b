// Keys are short, so their hash gains nothing from wide vectors, and a call would cost as much as it does.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "format/hash.h"

namespace tessera {

std::optional<uint64_t> place_named_by(Bytes key) {
  constexpr size_t kMostDigits = 19;
  if (!key.ends_with('}')) return std::nullopt;
  key.remove_suffix(1);
  uint64_t place = 0;
  size_t digits = 0;
  for (uint64_t unit = 1; digits < kMostDigits && !key.empty() && key.back() >= '0' && key.back() <= '9';
       ++digits, unit *= 10, key.remove_suffix(1))
    place += unit * (key.back() - '0');
  return digits > 0 && key.ends_with("{@") ? std::optional(place) : std::nullopt;
}

[[gnu::flatten]] KeyHash::KeyHash(Bytes key, HashSeed seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(key.data(), key.size(), seed.value);
  low = hash.low64;
  high = hash.high64;
  const std::optional<uint64_t> place = place_named_by(key);
  if (!place || seed.places == 0) return;
  const uint64_t rank =
      HashSlice{seed.roots(), seed.most_splits, static_cast<ShardId>(*place % seed.places)}.rank();
  const uint64_t begin = divide_up(rank << 27, seed.places);
  const uint64_t end = divide_up((rank + 1) << 27, seed.places);
  high = low_bits(high, 37) | ((begin + (((high >> 37) * (end - begin)) >> 27)) << 37);
}

}  // namespace tessera
