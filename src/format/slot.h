// One entry of a shard's index: a single word, so that one CAS changes all of it.
//
//   low    version 48 | claims 6 | full | blind | expires | fingerprint 7
//   high   fingerprint 8 | address 36, length class 12 | check 8
//
// An empty slot keeps, in place of the address and length, which delete emptied it: write id 42, gap 6.
// A length that no record has says that the record is lost.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"

namespace tessera {

constexpr uint32_t kBucketSlots = 8;
constexpr uint32_t kMaxClaims = 63;
constexpr int kWriteIdBits = 42;
constexpr uint64_t kRecordAlignment = 8;
constexpr uint64_t kAddressSpace = kRecordAlignment << 36;

class Slot {
 public:
  Slot() = default;
  explicit Slot(Word word) : word_(word) {}

  static Slot of_record(uint64_t version, uint32_t fingerprint, uint64_t address, uint64_t size, bool blind,
                        bool expires) {
    const uint64_t flags = kFull | (blind ? kBlind : 0) | (expires ? kExpires : 0);
    return Slot({version | flags, length_class(size) << 44})
        .with_address(address)
        .with_fingerprint(fingerprint);
  }
  static Slot of_tombstone(uint64_t version, uint64_t replaced, uint64_t write_id) {
    return sealed(version, (write_id << 8) | ((version - replaced - 1) << 50));
  }
  static Slot unused(uint64_t version) { return sealed(version, 0); }

  // Its key answers "lost". If not even the fingerprint is known, so does every key that might be here.
  static Slot of_lost(uint64_t version, std::optional<uint32_t> fingerprint, uint64_t address) {
    return of_record(version, fingerprint.value_or(0), address, fingerprint ? kLost : kLostWithKey, false,
                     false);
  }

  Word word() const { return word_; }
  // Fails for any change within one byte, and for most others.
  bool intact() const { return fold(word_.low ^ word_.high) == 0; }
  bool lost() const { return full() && length() <= kLost; }
  // Whether a key with another fingerprint is certainly not here.
  bool tells_key() const { return intact() && !(full() && length() == kLostWithKey); }
  // The intact slots that differ from a damaged one in one byte.
  std::array<Slot, kWordBytes> neighbours() const {
    std::array<Slot, kWordBytes> all;
    for (size_t byte = 0; byte < all.size(); ++byte) {
      const uint64_t flips = fold(word_.low ^ word_.high) << (byte % 8 * 8);
      all[byte] = Slot(word_ ^ (byte < 8 ? Word{flips, 0} : Word{0, flips}));
    }
    return all;
  }
  // With no flags, claims or fingerprint, which damage to a full one is most unlikely to leave.
  bool plainly_empty() const { return word_.low == version() && fingerprint() == 0; }

  uint64_t version() const { return low_bits(word_.low, 48); }
  uint32_t claims() const { return static_cast<uint32_t>(low_bits(word_.low >> 48, 6)); }
  bool full() const { return (word_.low & kFull) != 0; }
  bool blind() const { return (word_.low & kBlind) != 0; }  // Its record came from a plain put.
  bool expires() const { return (word_.low & kExpires) != 0; }
  // Of the key that it holds, or that it is claimed for.
  uint32_t fingerprint() const {
    return static_cast<uint32_t>((word_.low >> 57) | ((word_.high & 0xff) << 7));
  }
  // The version that the latest claim may publish. With no claims, the one that the last writer may.
  uint64_t granted_number() const { return version() + 1 + claims(); }

  uint64_t address() const { return low_bits(word_.high >> 8, 36) * kRecordAlignment; }
  // No less than the record's size, and within 0.4% of it.
  uint64_t length() const {
    const uint64_t code = low_bits(word_.high >> 44, 12);
    return code < 512 ? code : (256 + (code & 255)) << ((code >> 8) - 1);
  }

  uint64_t deleted_by() const { return low_bits(word_.high >> 8, kWriteIdBits); }
  uint64_t deleted_version() const { return version() - 1 - low_bits(word_.high >> 50, 6); }

  Slot with_address(uint64_t address) const {
    return sealed(word_.low, replace(word_.high, 8, 36, address / kRecordAlignment));
  }
  Slot with_claims(uint32_t claims) const {
    const Slot slot = sealed(replace(word_.low, 48, 6, claims), word_.high);
    return claims == 0 && !full() ? slot.with_fingerprint(0) : slot;
  }
  Slot with_fingerprint(uint32_t fingerprint) const {
    return sealed(replace(word_.low, 57, 7, fingerprint & 127), replace(word_.high, 0, 8, fingerprint >> 7));
  }

  friend bool operator==(const Slot&, const Slot&) = default;

 private:
  static constexpr uint64_t kFull = uint64_t{1} << 54;
  static constexpr uint64_t kBlind = uint64_t{1} << 55;
  static constexpr uint64_t kExpires = uint64_t{1} << 56;
  static constexpr uint64_t kLostWithKey = 1;
  static constexpr uint64_t kLost = 2;

  static uint64_t length_class(uint64_t size) {
    if (size < 512) return size;
    const int shift = static_cast<int>(std::bit_width(size)) - 9;
    return (static_cast<uint64_t>(shift) << 8) + divide_up(size, uint64_t{1} << shift);
  }
  static uint64_t replace(uint64_t bits, int at, int count, uint64_t value) {
    return (bits & ~(low_bits(~uint64_t{0}, count) << at)) | (value << at);
  }
  static uint64_t fold(uint64_t bits) {
    bits ^= bits >> 32;
    bits ^= bits >> 16;
    return (bits ^ (bits >> 8)) & 0xff;
  }
  static Slot sealed(uint64_t low, uint64_t high) {
    high = low_bits(high, 56);
    return Slot({low, high | (fold(low ^ high) << 56)});
  }

  Word word_;
};

// A slot, as it was when it was read.
struct Sighting {
  uint32_t index = 0;
  Slot slot;
};

}  // namespace tessera
