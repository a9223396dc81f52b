#include "keeper/index/latches.h"

#include <set>

#include "base/check.h"
#include "format/latch_word.h"
#include "keeper/copy_io.h"

namespace tessera {
namespace {

std::optional<LatchWord> stale_holder(ShardOwner& owner, Word stored) {
  const Word word = stored ^ LatchWord::mask(owner.home().mask());
  const auto holder = std::bit_cast<LatchWord>(word);
  const bool stale = word != Word{} && holder.check == holder.right_check() &&
                     holder.is_stale(owner.cluster_ms(), owner.view().epoch);
  return stale ? std::optional(holder) : std::nullopt;
}

// Those of every key that has this latch and the holder's tag.
void erase_deeds(Round& round, ShardOwner& owner, std::span<const IndexTable> tables, CopyOffset latch,
                 LatchWord holder) {
  static constexpr std::array<Deed, kBucketSlots> kNone{};
  const CopyLayout& layout = owner.layout();
  for (const IndexTable& table : tables) {
    const auto buckets = table.shape.buckets(holder.key_tag);
    if (layout.latch(table.first + uint32_t{buckets[0]}) != latch) continue;
    for (const SlotIndex first : buckets)
      write_range(round, owner, owner.home(), layout.deed(table.first + uint32_t{first}), bytes_in(kNone));
  }
}

}  // namespace

Task<bool> free_stale_latches(ShardOwner& owner, SlotIndex slot) {
  if (!owner.layout().index().holds(slot) || !owner.layout().index().has_deeds()) co_return true;
  const Copy home = owner.home();
  const IndexMap::Part part = owner.layout().index().part_of(slot);
  // Calls go on coming for a moment after a sweep, and each must not cost another.
  Word called_for;
  Round glance;
  read_range(glance, owner, home, owner.layout().latch(slot), mutable_bytes_of(called_for));
  if (!co_await glance) co_return false;
  if (!stale_holder(owner, called_for)) co_return true;

  const CopyOffset first = owner.layout().latch(part.first_slot);
  std::vector<Word> latches(part.latches);
  Round sweep;
  read_range(sweep, owner, home, first, mutable_bytes_in(latches));
  if (!co_await sweep) co_return false;

  const std::vector<IndexTable> tables = owner.layout().index().tables(part.begin, part.end);
  Link& link = owner.link(home);
  std::set<uint64_t> cut;
  Round round;
  for (size_t i = 0; i < latches.size(); ++i) {
    const auto holder = stale_holder(owner, latches[i]);
    if (!holder) continue;
    TESSERA_PROBE("stale latch freed");
    const CopyOffset latch = first + (i * kWordBytes);
    // The holder may have logged a record under any deed that it has read. After the cut it reads no more.
    if (cut.insert(holder->connection).second) round.cut(link, holder->connection);
    if (!TESSERA_MUTANT(free_latch_keeps_deeds)) erase_deeds(round, owner, tables, latch, *holder);
    link.cas(owner.layout().locate(home, latch), latches[i], LatchWord::mask(home.mask()));
  }
  round.ping(link);
  co_return co_await round;
}

}  // namespace tessera
