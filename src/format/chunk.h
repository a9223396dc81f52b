// One entry of a log's chunk table. Each unit of the log has one, and a chunk is a run with one nonce.
//
//   low    nonce 44 | units 16 | unknown | patched, or slow if open | open | closed, inverted if it has a
//   fill high   the owner's connection, or once closed the bytes used + 1, 48 | check 16
#pragma once

#include <optional>
#include <set>

#include "base/random.h"
#include "format/checked_word.h"

namespace tessera {

class ChunkEntry {
 public:
  static constexpr int kNonceBits = 44;
  static constexpr int kConnectionBits = 64 - kWordCheckBits;
  static constexpr uint32_t kMaxUnits = 65535;

  ChunkEntry() = default;  // Free.
  explicit ChunkEntry(Word word) : word_(word) {}

  // `units` is the chunk's length in its first entry, and 0 in the others.
  static ChunkEntry opened(uint64_t nonce, uint32_t units, uint64_t connection) {
    return of(nonce | (uint64_t{units} << kNonceBits) | kOpen, connection);
  }
  // Open, for an owner whose round trips are so slow that it needs longer than the usual time to close it.
  ChunkEntry as_slow() const { return of(word_.low | kPatched, connection()); }
  // A first entry says this once the chunk's fill has been written, so that a missing fill shows as damage.
  ChunkEntry with_fill() const { return has_fill() ? *this : of(word_.low ^ kClosed, connection()); }
  // Only an owner that closes its own chunk knows how many bytes it wrote.
  ChunkEntry closed(std::optional<uint64_t> used) const {
    return of(open() ? (word_.low & ~kPatched) ^ (kOpen | kClosed) : word_.low, used ? *used + 1 : 0);
  }
  // Closed, over bytes that may come from several copies. A gap between its frames is then no sign of damage.
  ChunkEntry as_patched() const { return of((word_.low & ~kOpen) | kClosed | kPatched, 0); }
  // Stands in for an entry that nothing could repair.
  static ChunkEntry of_unknown() { return of(kClosed | kUnknown, 0); }

  Word word() const { return word_; }
  // Fails for up to three flipped bits, and for most other changes.
  bool intact() const { return passes_word_check(word_); }
  // The intact entry that is at most one bit away.
  std::optional<ChunkEntry> corrected() const {
    const auto word = nearest_intact(word_, passes_word_check);
    return word ? std::optional(ChunkEntry(*word)) : std::nullopt;
  }

  // The connections that may own a chunk whose entry is damaged: the one that it names, and those of the open
  // entries that are two bits away.
  std::set<uint64_t> possible_owners() const {
    std::set<uint64_t> owners{connection()};
    for (uint64_t bit = 1; bit != 0; bit <<= 1) {
      for (const Word flip : {Word{bit, 0}, Word{0, bit}}) {
        const auto near = ChunkEntry(word_ ^ flip).corrected();
        if (near && near->open()) owners.insert(near->connection());
      }
    }
    return owners;
  }

  bool free() const { return word_ == Word{}; }
  bool open() const { return (word_.low & kOpen) != 0; }
  bool slow() const { return open() && (word_.low & kPatched) != 0; }
  bool patched() const { return !open() && (word_.low & kPatched) != 0; }
  bool has_fill() const { return !free() && open() == ((word_.low & kClosed) != 0); }
  bool unknown() const { return (word_.low & kUnknown) != 0; }
  uint64_t nonce() const { return low_bits(word_.low, kNonceBits); }
  uint32_t units() const { return static_cast<uint32_t>(low_bits(word_.low >> kNonceBits, 16)); }
  uint64_t connection() const { return low_bits(word_.high, kConnectionBits); }
  std::optional<uint64_t> used() const {
    return open() || connection() == 0 ? std::nullopt : std::optional(connection() - 1);
  }

 private:
  static constexpr uint64_t kUnknown = uint64_t{1} << 60;
  static constexpr uint64_t kPatched = uint64_t{1} << 61;
  static constexpr uint64_t kOpen = uint64_t{1} << 62;
  static constexpr uint64_t kClosed = uint64_t{1} << 63;

  static ChunkEntry of(uint64_t low, uint64_t high) { return ChunkEntry(with_word_check({low, high})); }

  Word word_;
};

// How much of a chunk has arrived on one copy. Its owner writes this behind each frame, far from the frames,
// because damage to the end of the last one leaves the same bytes as a write that was torn.
class ChunkFill {
 public:
  ChunkFill() = default;
  ChunkFill(uint64_t nonce, uint64_t bytes) : bytes_(bytes), check_(mix(mix(bytes) ^ nonce)) {}

  // Not if it is damaged, or an earlier chunk's.
  bool is_of(uint64_t nonce) const { return check_ == ChunkFill(nonce, bytes_).check_; }
  uint64_t bytes(uint64_t nonce) const { return is_of(nonce) ? bytes_ : 0; }
  // The owner also leaves this behind its last frame, where the next one overwrites it. So damage to the fill
  // alone costs nothing.
  uint64_t stop() const { return check_; }

 private:
  uint64_t bytes_ = 0;
  uint64_t check_ = 0;
};

}  // namespace tessera
