#include "client/write/buckets.h"

namespace tessera {

void Buckets::assign(const Route& route, KeyHash hash, const BucketStarts& starts, const BucketBytes& read) {
  mask_ = route.home().mask;
  fingerprint_ = hash.fingerprint();
  starts_ = starts;
  for (size_t i = 0; i < read.size(); ++i) std::memcpy(&words_[i * kBucketSlots], read[i], kBucketBytes);
}

bool Buckets::intact(bool restores) const {
  return std::ranges::all_of(words_, [&](Word word) {
    const Slot slot(word ^ mask_);
    return !casts_doubt(slot, fingerprint_) || (restores && slot.intact() && slot.given_up());
  });
}

std::optional<SlotIndex> Buckets::damaged_slot(const BucketAnchors& anchors) const {
  for (size_t i = 0; i < size(); ++i) {
    const SlotAt seen = (*this)[i];
    if (!seen.slot.intact() || anchors.only_seems_lost(seen, fingerprint_)) return seen.index;
  }
  return std::nullopt;
}

std::vector<SlotAt> Buckets::strays(const BucketAnchors& anchors) const {
  std::vector<SlotAt> strays;
  for (size_t i = 0; i < size(); ++i) {
    if (!anchors.vouch_for((*this)[i])) strays.push_back((*this)[i]);
  }
  return strays;
}

bool Buckets::has_rival() const {
  return std::ranges::any_of(words_, [&](Word word) { return is_rival(Slot(word ^ mask_)); });
}

bool Buckets::admit_insert(SlotIndex claimed, const BucketAnchors& anchors) const {
  if (TESSERA_MUTANT(no_recheck)) return true;
  for (size_t i = 0; i < size(); ++i) {
    const SlotAt seen = (*this)[i];
    // Anchors vouch only for a slot that is intact.
    if (!anchors.vouch_for(seen) || seen.slot.lost() || (is_rival(seen.slot) && seen.index != claimed))
      return false;
  }
  return true;
}

std::optional<SlotAt> Buckets::free_slot(KeyHash hash) const {
  std::optional<SlotAt> best;
  uint32_t most_free = 0;
  for (size_t bucket = 0; bucket < starts_.size() && (bucket < kUsualBuckets || !best); ++bucket) {
    SlotAt candidate;
    uint32_t free = 0;
    for (uint32_t step = 0; step < kBucketSlots; ++step) {
      // Keys start at different places, so that concurrent inserts seldom meet.
      const SlotAt seen = (*this)[(bucket * kBucketSlots) + ((hash.tag() + step) % kBucketSlots)];
      if (seen.slot.full() || seen.slot.claims() > 0 || seen.slot.version() > kLastInsertVersion) continue;
      candidate = seen;
      ++free;
    }
    if (free > most_free) best = candidate;
    most_free = std::max(most_free, free);
  }
  return best;
}

}  // namespace tessera
