// Finds flipped bits from a CRC-32C that does not match.
#pragma once

#include <functional>

#include "base/bytes.h"

namespace tessera {

// Bytes whose CRC is wrong. The search for two bits among them takes 64 times their size in memory.
struct Mismatch {
  MutableBytes bytes;
  uint32_t syndrome;  // The stored CRC XORed with that of the bytes.
};

// Tries each change that would explain one mismatch or two: in each, a change within 16 bits that start at a
// byte, or any two bits in all, which may be the CRCs' own. Keeps the first change after which `is_right`
// holds, and returns whether there was one.
bool undo_flips(std::span<const Mismatch> mismatches, const std::function<bool()>& is_right);

}  // namespace tessera
