// A copy of all the slots in which a key may be.
#pragma once

#include "client/read/lookup.h"

namespace tessera {

class Buckets {
 public:
  // Not defaulted, which would clear the room for the slots.
  Buckets() {}  // NOLINT(modernize-use-equals-default)
  void assign(const Route& route, KeyHash hash, const BucketStarts& starts, const BucketBytes& read);

  size_t size() const { return words_.size(); }
  SlotAt operator[](size_t i) const {
    return {static_cast<SlotIndex>(starts_[i / kBucketSlots] + (i % kBucketSlots)), Slot(words_[i] ^ mask_)};
  }
  // If not, a key that seems absent may not be. To a restore, a lost slot holds no key.
  bool intact(bool restores = false) const;
  std::optional<SlotIndex> damaged_slot(const BucketAnchors& anchors) const;
  // The slots for which the anchors do not vouch.
  std::vector<SlotAt> strays(const BucketAnchors& anchors) const;
  // Whether the slot holds a key with this key's fingerprint, or is claimed for one.
  bool is_rival(Slot slot) const {
    return slot.fingerprint() == fingerprint_ &&
           (slot.full() || (slot.claims() != 0 && !TESSERA_MUTANT(ignore_claims)));
  }
  bool has_rival() const;
  // For buckets that were read behind an insert's claim: whether they alone show that it may go on. If not,
  // it still may, once records have been read.
  bool admit_insert(SlotIndex claimed, const BucketAnchors& anchors) const;
  // An unclaimed empty slot in the emptier of the usual buckets, or else in the overflow area.
  std::optional<SlotAt> free_slot(KeyHash hash) const;

 private:
  Word mask_;
  uint32_t fingerprint_;
  BucketStarts starts_;
  std::array<Word, kPlaces> words_;
};

}  // namespace tessera
