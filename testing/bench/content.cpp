#include "bench/content.h"

#include <fmt/format.h>
#include <tessera/tessera.h>
#include <xxhash.h>

#include <algorithm>

#include "base/random.h"

namespace tessera::bench {
namespace {

constexpr size_t kWindows = 16 * kKiB;

// Multiplying by an odd number can be undone, and carries any damage up into the stamp's time.
constexpr uint64_t kScramble = 0x9e3779b97f4a7c15;
constexpr uint64_t kUnscramble = 0xf1de83e19937733d;
static_assert(kScramble * kUnscramble == 1);

Word header_of(uint64_t salt, Stamp stamp) {
  const auto bits = static_cast<uint64_t>(stamp);
  return {(bits * kScramble) ^ salt, mix(bits + salt)};
}

}  // namespace

Content::Content(const std::string& key_prefix, uint32_t key_bytes, uint32_t places, uint32_t first_place)
    : key_(key_prefix),
      prefix_hash_(XXH3_64bits_withSeed(key_prefix.data(), key_prefix.size(), key_bytes)),
      pool_(kWindows + TESSERA_MAX_VALUE_BYTES, '\0') {
  key_.resize(key_bytes, '0');
  for (uint32_t place = 0; place < places; ++place)
    places_.push_back(fmt::format("{{@{:04}}}", first_place + place));
  Random random(0);  // The same in every run, so that one run can check what another loaded.
  for (size_t at = 0; at < pool_.size(); at += sizeof(uint64_t)) store(&pool_[at], random.next());
}

Bytes Content::key(uint32_t number) {
  // Spreads the eight digits over the bytes of a word, and turns them all into characters at once.
  uint64_t digits = number;
  digits = (digits | (digits << 16)) & 0x0000ffff0000ffff;
  digits = (digits | (digits << 8)) & 0x00ff00ff00ff00ff;
  digits = (digits | (digits << 4)) & 0x0f0f0f0f0f0f0f0f;
  const uint64_t letters = ((digits + 0x0606060606060606) >> 4) & 0x0101010101010101;
  digits += 0x3030303030303030 + (letters * ('a' - '0' - 10));
  char* end = key_.data() + key_.size();
  if (!places_.empty()) std::memcpy(end -= kPlaceBytes, places_[number % places_.size()].data(), kPlaceBytes);
  store(end - kKeyDigits, __builtin_bswap64(digits));
  return key_;
}

uint64_t Content::salt(uint32_t key, size_t size) const { return mix(prefix_hash_ + (size << 32) + key); }

Bytes Content::value(uint32_t key, Stamp stamp, uint32_t size) {
  const size_t whole = std::max<size_t>(size, kWordBytes);
  if (value_.size() < whole) value_.resize(whole);
  const Word header = header_of(salt(key, size), stamp);
  store(value_.data(), header);
  std::memcpy(&value_[kWordBytes], &pool_[header.high % kWindows], whole - kWordBytes);
  return {value_.data(), size};
}

std::optional<Stamp> Content::stamp_of(uint32_t key, Bytes value) const {
  if (value.size() < kLeastValueBytes || value.size() > TESSERA_MAX_VALUE_BYTES) return std::nullopt;
  const uint64_t key_salt = salt(key, value.size());
  const Stamp stamp{(load<uint64_t>(value.data()) ^ key_salt) * kUnscramble};
  const Word header = header_of(key_salt, stamp);
  const bool intact =
      value.size() < kWordBytes
          ? bytes_of(header).starts_with(value)
          : load<Word>(value.data()) == header &&
                value.substr(kWordBytes) == Bytes(&pool_[header.high % kWindows], value.size() - kWordBytes);
  return intact ? std::optional(stamp) : std::nullopt;
}

}  // namespace tessera::bench
