#include "keeper/index/live_slots.h"

#include "base/check.h"
#include "keeper/copy_io.h"

namespace tessera {
namespace {

// A run of slots that may hold a candidate.
struct Range {
  size_t candidate;
  SlotIndex first;
  uint32_t count;
};

// A record that was written under the present index says which slot it is in. An older one may be in any slot
// of its key's buckets, unless it is a tombstone, which a rehash leaves behind.
void add_ranges(const ShardOwner& owner, size_t number, Candidate candidate, std::vector<Range>& ranges) {
  const View& view = owner.view();
  const IndexShape& index = owner.layout().index();
  const bool logged = in_log(view.geometry(), candidate.address);
  const Record header =
      logged ? RecordCodec::peek_logged(candidate.bytes.data()) : RecordCodec::peek(candidate.bytes.data());
  const uint32_t tag = logged
                           ? header.key_tag
                           : KeyHash(RecordCodec::peek_key(candidate.bytes), view.geometry().hash_seed).tag();
  const bool in_place = logged ? view.logged_in_index(header.epoch) : view.stored_in_index(header.epoch);
  if (in_place || TESSERA_MUTANT(slots_never_move)) {
    const SlotIndex slot = logged ? header.slot : index.slot_at(tag, header.place);
    if (slot < index.slots()) ranges.push_back({number, slot, 1});
  } else if (!header.tombstone) {
    for (const SlotIndex first : index.buckets(tag)) ranges.push_back({number, first, kBucketSlots});
  }
}

}  // namespace

Task<bool> read_live_slots(ShardOwner& owner, std::span<const Candidate> candidates,
                           std::vector<SlotAt>& slots) {
  std::vector<Range> ranges;
  ranges.reserve(candidates.size());
  for (size_t i = 0; i < candidates.size(); ++i) add_ranges(owner, i, candidates[i], ranges);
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

  slots.assign(candidates.size(), {});
  const Word* next = stored.data();
  for (const Range& range : ranges) {
    const SlotVersion version = RecordCodec::peek(candidates[range.candidate].bytes.data()).version;
    SlotAt& best = slots[range.candidate];
    for (SlotIndex index = range.first; index < range.first + range.count; ++index) {
      const Slot slot(*next++ ^ mask);
      const bool found = best.slot.version() == version && best.slot.intact();
      if (!found && (slot.version() == version || !slot.intact())) best = {index, slot};
    }
  }
  co_return true;
}

}  // namespace tessera
