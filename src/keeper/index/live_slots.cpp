#include "keeper/index/live_slots.h"

#include "base/check.h"
#include "keeper/copy_io.h"
#include "keeper/repair/slot_repair.h"

namespace tessera {
namespace {

// A run of slots that may hold a candidate.
struct Range {
  size_t candidate;
  SlotIndex first;
  uint32_t count;
  uint32_t fingerprint = 0;  // Of the key, if there are several slots.
};

KeyHash hash_of_key(const ShardOwner& owner, Bytes record) {
  return {RecordCodec::peek_key(record), owner.geometry().hash_seed};
}

// A record that was written to its key's present table says which slot it is in. An older one may be in any
// slot of its key's buckets, unless it is a tombstone, which a rehash leaves behind.
void add_ranges(const ShardOwner& owner, size_t number, Candidate candidate, std::vector<Range>& ranges) {
  const CopyLayout& layout = owner.layout();
  const bool logged = in_log(owner.geometry(), candidate.address);
  const Record header =
      logged ? RecordCodec::peek_logged(candidate.bytes.data()) : RecordCodec::peek(candidate.bytes.data());
  if (logged && layout.names_a_slot(header.slot, header.epoch))
    return ranges.push_back({number, header.slot, 1});
  if (header.tombstone) return;
  const KeyHash hash = hash_of_key(owner, candidate.bytes);
  if ((!logged && layout.has_stayed(hash, header.epoch)) || TESSERA_MUTANT(slots_never_move))
    return ranges.push_back({number, layout.index().slot_at(hash, header.place), 1});
  for (const SlotIndex first : layout.buckets(hash))
    ranges.push_back({number, first, kBucketSlots, hash.fingerprint()});
}

// The slot that has this version, or else one that is damaged. The ranges are one candidate's.
std::optional<SlotAt> pick_slot(std::span<const Range> ranges, std::span<const Word> words,
                                SlotVersion version) {
  const auto at = [&](size_t i) {
    return SlotAt{ranges[i / kBucketSlots].first + static_cast<uint32_t>(i % kBucketSlots), Slot(words[i])};
  };
  // Checking a slot costs far more than comparing its fingerprint, and most records are found by that.
  for (size_t i = 0; i < words.size() && words.size() > 1; ++i) {
    const Slot slot(words[i]);
    if (slot.fingerprint() == ranges.front().fingerprint && slot.version() == version && slot.intact())
      return at(i);
  }
  std::optional<SlotAt> damaged;
  for (size_t i = 0; i < words.size(); ++i) {
    if (!Slot(words[i]).intact()) {
      damaged = at(i);
    } else if (Slot(words[i]).version() == version) {
      return at(i);
    }
  }
  return damaged;
}

// A run of slots that do not show a candidate's version. It is dead unless damage to one of them hides that.
struct Strangers {
  Range range;
  std::span<const Word> words;
  std::array<Anchor, kBucketSlots> anchors;
};

// Its record may have gone since it was read.
Task<bool> is_sound(ShardOwner& owner, SegmentTable& segments, SlotAt seen) {
  TESSERA_PROBE("keeper asked the record of a stray slot");
  if (co_await ask_its_record(owner, segments, seen) == Standing::kSound) co_return true;
  Word word;
  if (!co_await read_words(owner, Copy(owner.home()), owner.layout().slot(seen.index), {&word, 1}))
    co_return false;
  co_return Slot(word).has_moved_on_from(seen.slot);
}

Task<bool> check_strangers(ShardOwner& owner, SegmentTable* segments, std::span<Strangers> all,
                           std::span<SlotAt> slots) {
  Round round;
  for (Strangers& run : all) {
    read_range(round, owner, owner.home(), owner.layout().anchor(run.range.first),
               mutable_bytes_in(std::span(run.anchors).first(run.range.count)));
  }
  if (!co_await round) co_return false;
  std::map<SlotIndex, SlotVersion> sound;  // A slot that drifts has many dead records.
  for (const Strangers& run : all) {
    for (uint32_t i = 0; i < run.range.count; ++i) {
      const SlotAt seen{run.range.first + i, Slot(run.words[i])};
      if (run.anchors[i].vouches_for(seen.slot)) continue;
      if (const auto known = sound.find(seen.index); known != sound.end() && seen.slot.fits(known->second))
        continue;
      if (segments == nullptr || !co_await is_sound(owner, *segments, seen)) {
        slots[run.range.candidate] = {seen.index, seen.slot.spoiled()};
        if (owner.disturbed()) co_return false;
        continue;
      }
      sound[seen.index] = seen.slot.version();
    }
  }
  co_return true;
}

Task<bool> read_some(ShardOwner& owner, SegmentTable* segments, std::span<const Candidate> candidates,
                     std::span<SlotAt> slots) {
  std::vector<Range> ranges;
  ranges.reserve(candidates.size());
  // The records have left the cache by the time that their slots arrive.
  std::vector<SlotVersion> versions(candidates.size());
  for (size_t i = 0; i < candidates.size(); ++i) {
    prefetch_header(candidates, i);
    add_ranges(owner, i, candidates[i], ranges);
    versions[i] = RecordCodec::peek(candidates[i].bytes.data()).version;
  }
  size_t words = 0;
  for (const Range& range : ranges) words += range.count;

  const Copy& home = owner.home();
  Link& link = owner.link(home);
  const Word mask = home.mask();
  std::vector<Word> stored(words);
  std::span<Word> rest = stored;
  Round round;
  for (const Range& range : ranges) {
    round.read(link, owner.layout().locate(home, owner.layout().slot(range.first)),
               mutable_bytes_in(rest.first(range.count)));
    rest = rest.subspan(range.count);
  }
  if (!co_await round) co_return false;

  std::vector<Strangers> strangers;
  rest = stored;
  for (std::span left(ranges); !left.empty();) {
    const size_t number = left.front().candidate;
    const size_t width = left.front().count;
    const size_t count = width == 1 ? 1 : kKeyBuckets;
    const std::span its_ranges = std::exchange(left, left.subspan(count)).first(count);
    const std::span its_words = std::exchange(rest, rest.subspan(count * width)).first(count * width);
    for (Word& word : its_words) word = word ^ mask;
    const std::optional<SlotAt> found = pick_slot(its_ranges, its_words, versions[number]);
    slots[number] = found.value_or(SlotAt{});
    for (size_t i = 0; i < count && !found && !TESSERA_MUTANT(fold_ignores_anchors); ++i) {
      const std::span run = its_words.subspan(i * width, width);
      if (!std::ranges::all_of(run, [&](Word word) { return Slot(word).fits(versions[number]); }))
        strangers.push_back({its_ranges[i], run, {}});
    }
  }
  co_return co_await check_strangers(owner, segments, strangers, slots);
}

}  // namespace

bool leads_to_its_slot(const ShardOwner& owner, Bytes logged) {
  const Record header = RecordCodec::peek_logged(logged.data());
  return header.tombstone || owner.layout().names_a_slot(header.slot, header.epoch) ||
         hash_of_key(owner, logged).tag() == header.key_tag || TESSERA_MUTANT(fold_trusts_keys);
}

Task<bool> read_live_slots(ShardOwner& owner, SegmentTable* segments, std::span<const Candidate> candidates,
                           std::vector<SlotAt>& slots) {
  slots.assign(candidates.size(), {});
  // A tiny record's buckets and their verbs take twenty times its own memory.
  for (size_t first = 0; first < candidates.size(); first += kSlotsPerStep) {
    const size_t count = std::min<size_t>(candidates.size() - first, kSlotsPerStep);
    if (!co_await read_some(owner, segments, candidates.subspan(first, count),
                            std::span(slots).subspan(first, count)))
      co_return false;
  }
  co_return true;
}

}  // namespace tessera
