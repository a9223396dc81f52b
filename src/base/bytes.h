// Byte ranges, and the little arithmetic that goes with them. All formats are little-endian.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "base/numbers.h"

namespace tessera {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::string_view;
using MutableBytes = std::span<char>;

constexpr uint64_t kKiB = 1024;
constexpr uint64_t kMiB = 1024 * kKiB;
constexpr uint64_t kGiB = 1024 * kMiB;

// The unit that memory servers read, write and swap atomically, when it is aligned.
struct Word {
  uint64_t low = 0;
  uint64_t high = 0;

  friend bool operator==(const Word&, const Word&) = default;
  friend Word operator^(Word a, Word b) { return {a.low ^ b.low, a.high ^ b.high}; }
};
constexpr uint64_t kWordBytes = sizeof(Word);

template <class T>
T load(const char* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store(char* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

template <class T>
Bytes bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <class T>
MutableBytes mutable_bytes_of(T& value) {
  return {reinterpret_cast<char*>(&value), sizeof value};
}

// The elements of a contiguous container.
template <class Range>
Bytes bytes_in(const Range& range) {
  return {reinterpret_cast<const char*>(range.data()), range.size() * sizeof(*range.data())};
}

template <class Range>
MutableBytes mutable_bytes_in(Range&& range) {
  return {reinterpret_cast<char*>(range.data()), range.size() * sizeof(*range.data())};
}

// Returns the end of the copy. std::ranges::copy of a string_view would be a loop, and not a memcpy.
inline char* append(char* to, Bytes bytes) { return to + bytes.copy(to, bytes.size()); }

constexpr uint64_t divide_up(uint64_t value, uint64_t unit) { return (value + unit - 1) / unit; }
constexpr uint64_t round_up(uint64_t value, uint64_t unit) { return divide_up(value, unit) * unit; }
constexpr uint64_t low_bits(uint64_t value, int count) { return value & ((uint64_t{1} << count) - 1); }

}  // namespace tessera
