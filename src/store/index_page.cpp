#include "store/index_page.h"

#include <numeric>

#include "base/pool.h"

namespace tessera {

bool IndexPage::keeps(const Geometry& geometry, Slot slot) {
  return slot.full() && !in_log(geometry, slot.address()) && !slot.lost() && slot.intact() &&
         divide_up(slot.length(), kRecordAlignment) < (1U << kLengthBits);
}

uint64_t IndexPage::bytes_for(uint64_t buckets, uint64_t entries) {
  return sizeof(IndexPage) + ((buckets + 1) * sizeof(uint16_t)) + (entries * sizeof(Entry));
}

uint64_t IndexPage::most_bytes(uint64_t slots) { return bytes_for(slots / kBucketSlots, slots); }

uint64_t IndexPage::bytes() const { return bytes_for(starts_.size() - 1, entries_.size()); }

IndexPage::IndexPage(const Geometry& geometry, std::span<const Word> words, Word mask)
    : starts_((words.size() / kBucketSlots) + 1) {
  // Half the slots are full, at random, so a branch on that would be mispredicted half the time.
  PooledVector<uint16_t> full(words.size());
  size_t count = 0;
  for (size_t i = 0; i < words.size(); ++i) {
    full[count] = static_cast<uint16_t>(i);
    count += Slot(words[i] ^ mask).full() ? 1 : 0;
  }
  entries_.reserve(count);
  for (const uint16_t i : std::span(full).first(count)) {
    const Slot slot(words[i] ^ mask);
    if (!keeps(geometry, slot)) continue;
    entries_.push_back(
        {slot.fingerprint(), slot.address() / kRecordAlignment, divide_up(slot.length(), kRecordAlignment)});
    ++starts_[(i / kBucketSlots) + 1];
  }
  entries_.shrink_to_fit();
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
}

std::optional<Slot> IndexPage::find(uint64_t bucket, uint32_t fingerprint) const {
  // A page that ended the index lacks the buckets that were added since.
  if (bucket + 1 >= starts_.size()) return std::nullopt;
  for (size_t i = starts_[bucket]; i < starts_[bucket + 1]; ++i) {
    const Entry entry = entries_[i];
    if (entry.fingerprint != fingerprint) continue;
    return Slot::of_record(0, fingerprint, entry.address * kRecordAlignment, entry.length * kRecordAlignment,
                           false, false);
  }
  return std::nullopt;
}

}  // namespace tessera
