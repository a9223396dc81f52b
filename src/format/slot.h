// One entry of a shard's index: a single word, so that one CAS changes all of it. Widths are in bits.
//
//   low    check 8 | version 48 | claims 6 | full 1 | blind 1
//   high   fingerprint 15 | address 36 | length class 10 | expires 1 | annotated 1 | parity 1
//
// In place of everything behind the fingerprint, an empty slot says which delete emptied it:
//
//   high   fingerprint 15 | epoch 18 | gap 7 | hash 23 | parity 1
//
// The version is stored scrambled with all the other fields. So damage to any of them that passes the check
// leaves a random version, which matches no record and no anchor. See anchor.h.
//
// The hash covers the version, epoch and gap. It keeps a damaged full slot from passing for an empty one.
// A length that no record has says that the record is lost. A slot that stands for several lost keys has, in
// place of the address:
//
//   second fingerprint 15 | third fingerprint 15 | how many keys count as lost here 6
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/random.h"
#include "format/byte_check.h"

namespace tessera {

constexpr uint32_t kBucketSlots = 8;
constexpr uint32_t kMaxClaims = 63;
// A slot whose claims are unknown is repaired with so many, and no writer releases a claim beyond them. So a
// release from before the damage never takes back a claim that was made after the repair.
constexpr uint32_t kRepairedClaims = 45;
constexpr uint64_t kRecordAlignment = 8;
constexpr uint64_t kAddressSpace = kRecordAlignment << 36;
constexpr uint64_t kMaxVersion = (uint64_t{1} << 48) - 1;

// An empty slot grants numbers that are this much higher. So if a slot is full at two versions that are
// closer than this, it holds the same key at both.
constexpr uint64_t kEmptySlotJump = 1024;
// No slot grants a number that is further above its version.
constexpr uint64_t kLargestStep = kEmptySlotJump + kMaxClaims + 1;

// No key is inserted in an empty slot above this version, so each has 2^46 numbers or more for its writes.
// The next rehash gives such a slot a low version again.
constexpr SlotVersion kLastInsertVersion{uint64_t{3} << 46};
// Only a delete may take a higher number than this, so that there is always one for it.
constexpr SlotVersion kLastValueVersion{kMaxVersion - (kMaxClaims + 1)};

// A random version is so close to a given one once in 2^23 times.
constexpr bool are_close(SlotVersion one, SlotVersion other) {
  return std::max(one, other) - std::min(one, other) < uint64_t{1} << 24;
}
constexpr bool is_far_above(SlotVersion one, SlotVersion other) {
  return one > other && !are_close(one, other);
}

// Records and empty slots keep the epoch in which they were logged, modulo this. A slot grants each number
// once in an epoch, so the two together say whose write it was.
constexpr int kRecordEpochBits = 18;
constexpr uint32_t kRecordEpochs = 1U << kRecordEpochBits;
constexpr RecordEpoch in_record(Epoch epoch) { return RecordEpoch{epoch % kRecordEpochs}; }

// The step from a replaced version to the next one, in 7 bits: the claims, and whether it jumped.
constexpr uint64_t gap_between(SlotVersion replaced, SlotVersion version) {
  const uint64_t skipped = version - replaced - 1;
  return skipped < kEmptySlotJump ? skipped : skipped - kEmptySlotJump + kMaxClaims + 1;
}
constexpr SlotVersion version_before(SlotVersion version, uint64_t gap) {
  return version - 1 - (gap & kMaxClaims) - (gap > kMaxClaims ? kEmptySlotJump : 0);
}

// What a full slot repeats of its record, so that a writer need not read that.
struct SlotFlags {
  bool blind = false;      // The record came from a plain put.
  bool expires = false;    // It has an expiry.
  bool annotated = false;  // It has request ids or a kept version.
};

class Slot {
 public:
  Slot() = default;
  explicit Slot(Word word) : word_(word) {}

  static Slot of_record(SlotVersion version, uint32_t fingerprint, RecordAddress address, uint64_t size,
                        SlotFlags flags = {}) {
    return checked(version, kFull | (flags.blind ? kBlind : 0),
                   fingerprint | (address / kRecordAlignment << kAddressAt) |
                       (length_class(size) << kLengthAt) | (flags.expires ? kExpires : 0) |
                       (flags.annotated ? kAnnotated : 0));
  }
  static Slot of_tombstone(SlotVersion version, SlotVersion replaced, RecordEpoch epoch) {
    return empty(version, epoch | (gap_between(replaced, version) << kRecordEpochBits));
  }
  static Slot unused(SlotVersion version) { return empty(version, 0); }

  // Its key answers "lost". If not even the fingerprint is known, so does every key that might be here.
  static Slot of_lost(SlotVersion version, std::optional<uint32_t> fingerprint, RecordAddress address) {
    return of_record(version, fingerprint.value_or(0), address, fingerprint ? kLost : kLostWithKey);
  }

  // It stands for keys with any of these fingerprints. Other slots may stand for the same ones, so each key
  // is counted in only one.
  using Fingerprints = std::array<uint32_t, 3>;
  static Slot of_several_lost(SlotVersion version, Fingerprints keys, uint64_t counted) {
    const uint64_t rest =
        keys[1] | (uint64_t{keys[2]} << kAddressAt) | (std::min<uint64_t>(counted, 63) << (2 * kAddressAt));
    return of_record(version, keys[0], RecordAddress{rest * kRecordAlignment}, kSeveralLost);
  }
  // Of a lost slot: the same, once an operator has accepted its loss.
  Slot as_given_up(SlotVersion version) const {
    return of_record(version, fingerprint(), address(), length() | kGivenUp);
  }

  Word word() const { return word_; }
  // Fails for any change within one byte, for any two flipped bits or any odd number of them, and for all but
  // 1 in 512 of other changes. Those that leave it empty must pass its hash too.
  bool intact() const {
    return passes_byte_check(word_) && !is_odd(word_) &&
           (full() || hash_of_empty() == hash_of(version(), deletion()));
  }
  // Whether it is intact beyond reasonable doubt, given a version that it has had. An empty slot has its hash
  // for that, and one that is lost with its key has its zeros.
  bool fits(SlotVersion known) const {
    return intact() && (!full() || are_close(version(), known) ||
                        (lost_as(kLostWithKey) && low_bits(word_.high, kLengthAt) == 0));
  }
  // Whether a write or a move has come between the two. Nobody builds on a damaged slot, so that one was
  // sound.
  bool has_moved_on_from(Slot earlier) const {
    return intact() && !lost() && version() - earlier.version() < uint64_t{1} << 32 &&
           with_claims(0) != earlier.with_claims(0);
  }
  bool lost() const { return full() && length() <= (kSeveralLost | kGivenUp); }
  bool given_up() const { return lost() && (length() & kGivenUp) != 0; }
  // Whether a key with another fingerprint is certainly not here.
  bool tells_key() const { return intact() && !lost_as(kLostWithKey); }
  // These three are of a lost slot. Its fingerprints need not differ.
  Fingerprints lost_fingerprints() const {
    const auto at = [&](int place) {
      return static_cast<uint32_t>(low_bits(word_.high >> (place * kAddressAt), kAddressAt));
    };
    return lost_as(kSeveralLost) ? Fingerprints{at(0), at(1), at(2)} : Fingerprints{at(0), at(0), at(0)};
  }
  bool has_lost(uint32_t key) const {
    const Fingerprints keys = lost_fingerprints();
    return keys[0] == key || keys[1] == key || keys[2] == key;
  }
  uint64_t lost_keys() const {
    return lost_as(kSeveralLost) ? low_bits(word_.high >> (3 * kAddressAt), 6) : 1;
  }
  // Whether it is intact, empty and unclaimed, which a damaged slot is most unlikely to be.
  bool plainly_empty() const { return *this == empty(version(), deletion()); }

  SlotVersion version() const {
    return SlotVersion{scramble((word_.low >> 8) ^ hash_of_fields(word_), kFirstFactor, kSecondFactor)};
  }
  uint32_t claims() const { return static_cast<uint32_t>(word_.low >> kClaimsAt) & kMaxClaims; }
  bool full() const { return (word_.low & kFull) != 0; }
  bool blind() const { return (word_.low & kBlind) != 0; }
  bool expires() const { return full() && (word_.high & kExpires) != 0; }
  bool annotated() const { return full() && (word_.high & kAnnotated) != 0; }
  // Of the key that it holds, or that it is claimed for.
  uint32_t fingerprint() const { return static_cast<uint32_t>(low_bits(word_.high, kAddressAt)); }
  // The version that the latest claim may publish. With no claims, the one that the last writer may.
  SlotVersion granted_number() const { return version() + 1 + claims() + (full() ? 0 : kEmptySlotJump); }

  RecordAddress address() const {
    return RecordAddress{low_bits(word_.high >> kAddressAt, 36) * kRecordAlignment};
  }
  // No less than the record's size. It is exact up to 256 bytes, within 1.6% up to 64 KiB, and then 3.2%.
  uint64_t length() const {
    const uint64_t code = low_bits(word_.high >> kLengthAt, 10);
    if (code < 256) return code;
    return code < 768 ? (64 + (code % 64)) << ((code / 64) - 2) : (32 + (code % 32)) << ((code / 32) - 13);
  }

  // These two describe the delete that emptied the slot.
  RecordEpoch deleted_in_epoch() const { return static_cast<RecordEpoch>(deletion() % kRecordEpochs); }
  SlotVersion deleted_version() const { return version_before(version(), deletion() >> kRecordEpochBits); }

  Slot with_address(RecordAddress address) const {
    return checked(version(), word_.low, replace(word_.high, kAddressAt, 36, address / kRecordAlignment));
  }
  Slot with_claims(uint32_t claims) const {
    const uint64_t high = claims == 0 && !full() ? replace(word_.high, 0, kAddressAt, 0) : word_.high;
    return checked(version(), replace(word_.low, kClaimsAt, 6, claims), high);
  }
  Slot with_fingerprint(uint32_t fingerprint) const {
    return checked(version(), word_.low, replace(word_.high, 0, kAddressAt, fingerprint));
  }

  // Of one that passes its check although it is damaged: a word that does not.
  Slot spoiled() const { return Slot(word_ ^ Word{1, 0}); }

  friend bool operator==(const Slot&, const Slot&) = default;

 private:
  static constexpr int kClaimsAt = 56;
  static constexpr uint64_t kFull = uint64_t{1} << 62;
  static constexpr uint64_t kBlind = uint64_t{1} << 63;

  static constexpr int kAddressAt = 15;
  static constexpr int kLengthAt = 51;
  static constexpr uint64_t kExpires = uint64_t{1} << 61;
  static constexpr uint64_t kAnnotated = uint64_t{1} << 62;
  static constexpr uint64_t kParity = uint64_t{1} << 63;
  static constexpr int kDeletionBits = kRecordEpochBits + 7;
  static constexpr int kHashBits = 23;

  static constexpr uint64_t kFirstFactor = 0x9e3779b97f4a7c15;
  static constexpr uint64_t kSecondFactor = 0xd1342543de82ef95;
  static constexpr uint64_t kFirstInverse = 0x83e19937733d;
  static constexpr uint64_t kSecondInverse = 0x5ee77a54e3bd;
  static_assert(((kFirstFactor * kFirstInverse) & kMaxVersion) == 1 &&
                ((kSecondFactor * kSecondInverse) & kMaxVersion) == 1);

  static constexpr uint64_t kLostWithKey = 1;
  static constexpr uint64_t kLost = 2;
  static constexpr uint64_t kSeveralLost = 3;
  static constexpr uint64_t kGivenUp = 4;  // Added to any of those.

  bool lost_as(uint64_t kind) const { return full() && (length() & ~kGivenUp) == kind; }

  static uint64_t length_class(uint64_t size) {
    if (size < 256) return size;
    const uint64_t bits = std::bit_width(size);
    if (size < 64 * kKiB) return ((bits - 6) * 64) + divide_up(size, uint64_t{1} << (bits - 7));
    return ((bits + 6) * 32) + divide_up(size, uint64_t{1} << (bits - 6));
  }
  static uint64_t replace(uint64_t bits, int at, int count, uint64_t value) {
    return (bits & ~(low_bits(~uint64_t{0}, count) << at)) | (value << at);
  }
  static bool is_odd(Word word) { return std::popcount(word.low ^ word.high) % 2 != 0; }
  // A bijection of 48 bits. The inverses of its factors, in the other order, undo it.
  static uint64_t scramble(uint64_t bits, uint64_t first, uint64_t second) {
    bits = (bits * first) & kMaxVersion;
    return ((bits ^ (bits >> 24)) * second) & kMaxVersion;
  }
  static uint64_t hash_of_fields(Word word) {
    return mix((word.high & ~kParity) + ((word.low >> kClaimsAt) * kFirstFactor));
  }
  // Of `low`, it takes only the fields behind the version.
  static Slot checked(SlotVersion version, uint64_t low, uint64_t high) {
    const uint64_t stored = scramble(version, kSecondInverse, kFirstInverse) ^ hash_of_fields({low, high});
    // The parity bit changes four bits of the check with it.
    constexpr Word kFlip = with_byte_check({0, kParity});
    static_assert(std::popcount(kFlip.low) == 4);
    const Word word = with_byte_check({replace(low, 8, 48, stored & kMaxVersion), high});
    return Slot(is_odd(word) ? word ^ kFlip : word);
  }
  static uint64_t hash_of(SlotVersion version, uint64_t deletion) {
    return low_bits(mix(mix(version) + deletion), kHashBits);
  }
  static Slot empty(SlotVersion version, uint64_t deletion) {
    return checked(version, 0, (deletion | (hash_of(version, deletion) << kDeletionBits)) << kAddressAt);
  }
  uint64_t hash_of_empty() const { return low_bits(word_.high >> (kAddressAt + kDeletionBits), kHashBits); }
  uint64_t deletion() const { return low_bits(word_.high >> kAddressAt, kDeletionBits); }

  Word word_;
};

// A slot, as it was when it was read.
struct SlotAt {
  SlotIndex index{};
  Slot slot;
};

}  // namespace tessera
