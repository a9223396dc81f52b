#include "keeper/failover/new_copies.h"

#include <ranges>

#include "keeper/space/placement.h"

namespace tessera {
namespace {

bool shares_a_rack(const View& view, const Change& change, const std::vector<Copy>& fresh, uint32_t member) {
  std::vector<Column> others;
  if (change.home) others.push_back({change.home->member});
  for (const auto* copies : {&change.standbys, &fresh}) {
    for (const Copy& copy : *copies) others.push_back({copy.member});
  }
  return crowding(view, others, member) > 0;
}

// No salt is used twice, so an extent that shows a copy's has never been freed.
Task<std::optional<bool>> are_still_taken(ShardOwner& owner, std::span<const Copy> copies) {
  for (const Copy& copy : copies) {
    std::vector<ExtentEntry> entries(copy.extents.size());
    Round round;
    for (size_t i = 0; i < entries.size(); ++i)
      round.read(owner.link(copy), owner.directory().extent_entry(copy.extents[i]),
                 mutable_bytes_of(entries[i]));
    if (!co_await round) co_return std::nullopt;
    const auto is_its = [&](ExtentEntry entry) {
      return entry.belongs_to(owner.shard()) && entry.salt() == copy.salt;
    };
    if (!std::ranges::all_of(entries, is_its)) co_return false;
  }
  co_return true;
}

}  // namespace

Task<std::optional<std::vector<Copy>>> allocate_copies(ShardOwner& owner, Extents& extents,
                                                       const Change& change, std::vector<Copy> earlier) {
  const auto best = change.replicas | std::views::take(change.wanted);
  if (!earlier.empty() && earlier.front().extents.size() == owner.layout().extents() &&
      std::ranges::equal(earlier, best, {}, &Copy::member)) {
    const std::optional<bool> taken = co_await are_still_taken(owner, earlier);
    if (!taken) co_return std::nullopt;
    if (*taken) co_return earlier;
  }
  // The servers' view may be all that outlasts etcd, so it must not name what is freed.
  if (!TESSERA_MUTANT(free_unpublished) && !co_await owner.publish()) co_return std::nullopt;
  co_await extents.sweep_copies();
  // A broken connection is no reason to settle for a shared rack, or for fewer copies: the next survey mends
  // it, or finds its server down.
  std::vector<Copy> fresh;
  bool missed_one = false;
  for (const uint32_t member : change.replicas) {
    if (fresh.size() == change.wanted) break;
    if (missed_one && shares_a_rack(owner.view(), change, fresh, member) && !TESSERA_MUTANT(settle_for_rack))
      co_return std::nullopt;
    if (auto copy = co_await extents.new_copy(member, owner.layout().extents()))
      fresh.push_back(std::move(*copy));
    missed_one = missed_one || owner.if_up(member) == nullptr;
  }
  if (fresh.size() < change.wanted && missed_one) co_return std::nullopt;
  co_return fresh;
}

}  // namespace tessera
