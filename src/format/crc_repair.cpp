#include "format/crc_repair.h"

#include <algorithm>
#include <vector>

namespace tessera {
namespace {

constexpr uint32_t kPolynomial = 0x82f63b78;
constexpr uint64_t kCrcBits = 32;

// One step of the CRC's register over a zero bit, and the step that undoes it.
uint32_t forwards(uint32_t crc) { return (crc >> 1) ^ ((crc & 1) * kPolynomial); }
uint32_t backwards(uint32_t crc) { return (crc << 1) ^ ((crc >> 31) * ((kPolynomial << 1) | 1)); }

bool keep_if_right(const auto& flip, const std::function<bool()>& is_right) {
  flip();
  if (is_right()) return true;
  flip();
  return false;
}

// Running the CRC backwards over zeros gives, at the first damaged byte, the flipped bits themselves.
bool undo_burst(MutableBytes bytes, uint32_t syndrome, const std::function<bool()>& is_right) {
  for (uint64_t at = bytes.size(); at-- > 0;) {
    for (int bit = 0; bit < 8; ++bit) syndrome = backwards(syndrome);
    const auto flip = [&] {
      store(&bytes[at], static_cast<uint16_t>(load<uint16_t>(&bytes[at]) ^ syndrome));
    };
    if (syndrome <= UINT16_MAX && at + 1 < bytes.size() && keep_if_right(flip, is_right)) return true;
  }
  return false;
}

// The syndrome of two flips is the XOR of their own. The CRC's bits count as following those of `bytes`.
bool undo_pair(MutableBytes bytes, uint32_t syndrome, const std::function<bool()>& is_right) {
  using Single = std::pair<uint32_t, uint32_t>;  // The syndrome of a bit, and its place.
  std::vector<Single> singles;
  uint32_t single = 1U << 31;
  for (auto bit = static_cast<uint32_t>((bytes.size() * 8) + kCrcBits); bit-- > 0; single = forwards(single))
    singles.emplace_back(single, bit);
  std::ranges::sort(singles);
  return std::ranges::any_of(singles, [&](const Single& first) {
    const auto second = std::ranges::lower_bound(singles, first.first ^ syndrome, {}, &Single::first);
    if (second == singles.end() || second->first != (first.first ^ syndrome)) return false;
    const auto flip = [&] {
      for (const uint32_t bit : {first.second, second->second}) {
        if (bit / 8 < bytes.size()) bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << (bit % 8)));
      }
    };
    return first.second < second->second && keep_if_right(flip, is_right);
  });
}

bool undo_one(Mismatch mismatch, const std::function<bool()>& is_right) {
  return (std::has_single_bit(mismatch.syndrome) && is_right()) ||
         undo_burst(mismatch.bytes, mismatch.syndrome, is_right);
}

}  // namespace

bool undo_flips(std::span<const Mismatch> mismatches, const std::function<bool()>& is_right) {
  if (mismatches.empty()) return is_right();
  const Mismatch first = mismatches.front();
  if (mismatches.size() == 1)
    return undo_one(first, is_right) || undo_pair(first.bytes, first.syndrome, is_right);
  return mismatches.size() == 2 && undo_one(first, [&] { return undo_one(mismatches.back(), is_right); });
}

}  // namespace tessera
