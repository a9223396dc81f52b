// One entry of a log's chunk table. Each unit of the log has one, and a chunk is a run with one nonce.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace tessera {

class ChunkEntry {
 public:
  static constexpr int kNonceBits = 44;
  static constexpr uint32_t kMaxUnits = 65535;

  ChunkEntry() = default;  // Free.
  explicit ChunkEntry(Word word) : word_(word) {}

  // `units` is the chunk's length in its first entry, and 0 in the others.
  static ChunkEntry opened(uint64_t nonce, uint32_t units, uint64_t connection) {
    return ChunkEntry({nonce | (uint64_t{units} << kNonceBits) | kOpen, connection});
  }
  // Only an owner that closes its own chunk knows how many bytes it wrote.
  ChunkEntry closed(std::optional<uint64_t> used) const {
    return ChunkEntry({(word_.low & ~kOpen) | kClosed, used ? *used + 1 : 0});
  }

  Word word() const { return word_; }
  bool free() const { return word_ == Word{}; }
  bool open() const { return (word_.low & kOpen) != 0; }
  uint64_t nonce() const { return low_bits(word_.low, kNonceBits); }
  uint32_t units() const { return static_cast<uint32_t>(low_bits(word_.low >> kNonceBits, 16)); }
  uint64_t connection() const { return word_.high; }
  std::optional<uint64_t> used() const {
    return open() || word_.high == 0 ? std::nullopt : std::optional(word_.high - 1);
  }

 private:
  static constexpr uint64_t kOpen = uint64_t{1} << 62;
  static constexpr uint64_t kClosed = uint64_t{1} << 63;

  Word word_;
};

}  // namespace tessera
