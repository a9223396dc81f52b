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
  for (const SlotIndex first : layout.buckets(hash)) ranges.push_back({number, first, kBucketSlots, hash.fingerprint()});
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

}  // namespace

bool leads_to_its_slot(const ShardOwner& owner, Bytes logged) {
  const Record header = RecordCodec::peek_logged(logged.data());
  return header.tombstone || owner.layout().names_a_slot(header.slot, header.epoch) ||
         hash_of_key(owner, logged).tag() == header.key_tag || TESSERA_MUTANT(fold_trusts_keys);
}

Task<bool> read_live_slots(ShardOwner& owner, SegmentTable* segments, std::span<const Candidate> candidates,
                           std::vector<SlotAt>& slots) {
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

  for (Word& word : stored) word = word ^ mask;
  slots.assign(candidates.size(), {});
  std::vector<bool> found(candidates.size());
  const auto for_each_unfound = [&](auto visit) {
    const Word* next = stored.data();
    for (const Range& range : ranges) {
      const std::span run(std::exchange(next, next + range.count), range.count);
      if (!found[range.candidate]) visit(range, run);
    }
  };
  const auto examine = [&](const Range& range, uint32_t place, Slot slot) {
    const bool intact = slot.intact();
    if (found[range.candidate] || (intact && slot.version() != versions[range.candidate])) return;
    slots[range.candidate] = {range.first + place, slot};
    found[range.candidate] = intact;
  };
  // Checking a slot costs far more than comparing its fingerprint, and most records are found by that.
  for (const bool likely : {true, false}) {
    for_each_unfound([&](const Range& range, std::span<const Word> run) {
      for (uint32_t place = 0; place < run.size(); ++place) {
        const Slot slot(run[place]);
        if ((run.size() == 1 || slot.fingerprint() == range.fingerprint) == likely) examine(range, place, slot);
      }
    });
  }

  std::vector<Strangers> strangers;
  for_each_unfound([&](const Range& range, std::span<const Word> run) {
    if (!slots[range.candidate].slot.intact() || TESSERA_MUTANT(fold_ignores_anchors)) return;
    if (!std::ranges::all_of(run, [&](Word word) { return Slot(word).fits(versions[range.candidate]); }))
      strangers.push_back({range, run, {}});
  });
  co_return co_await check_strangers(owner, segments, strangers, slots);
}

}  // namespace tessera
