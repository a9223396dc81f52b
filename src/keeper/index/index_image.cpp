#include "keeper/index/index_image.h"

#include "base/check.h"

namespace tessera {
namespace {

// More would leave a bucket no room for keys.
constexpr uint32_t kMostLostInABucket = kBucketSlots / 2;
constexpr uint64_t kSlotsLaidOutAtOnce = 2 << 20;

std::vector<IndexTable> end_to_end(std::vector<IndexTable> tables) {
  SlotIndex next{};
  for (IndexTable& table : tables)
    table.first = std::exchange(next, next + static_cast<uint32_t>(table.shape.slots()));
  return tables;
}

std::array<SlotIndex, kKeyBuckets> buckets_in(const IndexTable& table, uint32_t key_tag) {
  auto starts = table.shape.buckets(key_tag);
  for (SlotIndex& start : starts) start += uint32_t{table.first};
  return starts;
}

}  // namespace

IndexImage::IndexImage(std::vector<IndexTable> from, std::vector<IndexTable> to, uint64_t seed)
    : old_slots_(from),
      new_slots_(to),
      from_(end_to_end(std::move(from))),
      to_(end_to_end(std::move(to))),
      seed_(seed) {
  slots_.reserve(new_slots_.size());
  origins_.reserve(new_slots_.size());
  moved_to_.reserve(old_slots_.size());
  lay_out_more();
}

void IndexImage::lay_out_more() {
  origins_.resize(std::min(new_slots_.size(), origins_.size() + kSlotsLaidOutAtOnce));
  while (slots_.size() < origins_.size())
    slots_.push_back(fresh_slot(seed_, static_cast<SlotIndex>(slots_.size())));
  moved_to_.resize(std::min(old_slots_.size(), moved_to_.size() + kSlotsLaidOutAtOnce), kNowhere);
}

void IndexImage::add_lost(SlotAt seen) {
  const Slot slot = lost_[seen.index] = seen.slot.with_claims(0);
  const SlotIndex old{*old_slots_.rank_of(seen.index)};
  const IndexTable& source = *(std::ranges::upper_bound(from_, old, {}, &IndexTable::first) - 1);
  const uint64_t bucket = (old - source.first) / kBucketSlots;
  uint64_t uncounted = slot.lost_keys();
  for (auto table = std::ranges::upper_bound(to_, source.begin, {}, &IndexTable::end);
       table != to_.end() && table->begin < source.end; ++table) {
    for (const auto& [from, to] : {std::pair(source.shape.main(), table->shape.main()),
                                   {source.shape.overflow(), table->shape.overflow()}}) {
      if (!from.holds(bucket)) continue;
      const uint64_t first = (bucket - from.first) * to.count / from.count;
      const uint64_t end = divide_up((bucket - from.first + 1) * to.count, from.count);
      for (uint64_t each = first; each < end; ++each)
        add_lost_to((table->first / kBucketSlots) + to.first + each, slot, std::exchange(uncounted, 0));
    }
    if (TESSERA_MUTANT(lost_in_one_table)) break;
  }
}

// Lost keys share slots. A larger index has as many of them in each bucket, so they would fill one of any
// size.
void IndexImage::add_lost_to(uint64_t bucket, Slot lost, uint64_t counted) {
  const auto room = std::span(slots_).subspan(bucket * kBucketSlots, kMostLostInABucket);
  const auto like = [&](Slot slot, bool given_up) {
    return given_up ? slot.as_given_up(slot.version()) : slot;
  };
  for (const uint32_t key : lost.lost_fingerprints()) {
    const auto alike = [&](Slot slot) {
      return slot.lost() && slot.tells_key() && slot.given_up() == lost.given_up();
    };
    auto place = std::ranges::find_if(room, [&](Slot slot) { return alike(slot) && slot.has_lost(key); });
    if (place == room.end()) {
      place = std::ranges::find_if(room, [&](Slot slot) {
        return !slot.full() || (alike(slot) && slot.lost_fingerprints()[2] == slot.fingerprint());
      });
    }
    if (place == room.end() || !lost.tells_key()) {
      // With no fingerprint, one slot stands for any key of the bucket.
      Slot& last = room.back();
      last = like(Slot::of_lost(last.version(), std::nullopt, RecordAddress{0}),
                  lost.given_up() && (!last.full() || last.given_up()));
      return;
    }
    Slot::Fingerprints keys = place->full() ? place->lost_fingerprints() : Slot::Fingerprints{key, key, key};
    if (std::ranges::count(keys, key) == 0) keys[keys[1] == keys[0] ? 1 : 2] = key;
    const uint64_t count = (place->full() ? place->lost_keys() : 0) + std::exchange(counted, 0);
    *place = like(Slot::of_several_lost(place->version(), keys, count), lost.given_up());
  }
}

IndexImage::Update IndexImage::update(SlotAt seen) {
  const Slot slot = seen.slot;
  if (!slot.intact()) return Update::kImpossible;
  if (const auto lost = lost_.find(seen.index); lost != lost_.end() || slot.lost())
    return lost != lost_.end() && lost->second == slot.with_claims(0) ? Update::kDone : Update::kImpossible;

  if (SlotIndex& index = moved_to_[*old_slots_.rank_of(seen.index)]; index != kNowhere) {
    const bool same_key = slot.version() - slots_[index].version() < kEmptySlotJump;
    if (slot.full() && same_key) {
      set(index, slot.with_claims(0));
      return Update::kDone;
    }
    set(index, fresh_slot(seed_, index));
    origins_[index] = {};
    index = kNowhere;
  }
  return slot.full() ? Update::kNewKey : Update::kDone;
}

uint32_t IndexImage::free_slots(SlotIndex first) const {
  const auto bucket = std::span(slots_).subspan(first, kBucketSlots);
  return static_cast<uint32_t>(std::ranges::count(bucket, false, &Slot::full));
}

bool IndexImage::add_key(SlotAt seen, KeyTag key) {
  const SlotIndex old{*old_slots_.rank_of(seen.index)};
  TESSERA_CHECK(moved_to_[old] == kNowhere, "one slot would move to two");
  const IndexTable& table = *std::ranges::upper_bound(to_, key.position, {}, &IndexTable::end);
  const auto starts = buckets_in(table, key.tag);
  const auto [first, second, overflow] = starts;
  SlotIndex bucket = free_slots(second) > free_slots(first) ? second : first;
  // Keys come in the order of their old buckets, which spreads them worse than a random order would. Left at
  // that, clients would soon fill the overflow area.
  if (free_slots(bucket) <= 1)
    bucket = make_room(table, std::span(starts).first(kUsualBuckets), free_slots(bucket)).value_or(bucket);
  if (free_slots(bucket) == 0) bucket = overflow;
  if (free_slots(bucket) == 0) return false;
  put(bucket, seen.slot.with_claims(0), {old, key.tag, key.identity});
  return true;
}

void IndexImage::put(SlotIndex bucket, Slot slot, Origin origin) {
  SlotIndex index = bucket;
  while (slots_[index].full()) ++index;
  set(index, slot);
  origins_[index] = origin;
  moved_to_[origin.index] = index;
}

// Moves one key of these buckets to its other bucket, if that has more than `most_free` free slots. Returns
// the bucket that it has left.
std::optional<SlotIndex> IndexImage::make_room(const IndexTable& table, std::span<const SlotIndex> buckets,
                                               uint32_t most_free) {
  std::optional<std::pair<SlotIndex, SlotIndex>> best;  // A slot, and where its key would go.
  for (const SlotIndex bucket : buckets) {
    for (SlotIndex index = bucket; index < bucket + kBucketSlots; ++index) {
      if (origins_[index].index == kNowhere) continue;
      const auto theirs = buckets_in(table, origins_[index].key_tag);
      const SlotIndex other = theirs[0] == bucket ? theirs[1] : theirs[0];
      if (free_slots(other) <= most_free) continue;
      most_free = free_slots(other);
      best = {index, other};
    }
  }
  if (!best) return std::nullopt;
  const auto [index, other] = *best;
  put(other, slots_[index], std::exchange(origins_[index], {}));
  set(index, fresh_slot(seed_, index));
  return index - (index % kBucketSlots);
}

void IndexImage::set(SlotIndex index, Slot slot) {
  if (index < copied_ && slots_[index] != slot) changes_.push_back(index);
  slots_[index] = slot;
}

}  // namespace tessera
