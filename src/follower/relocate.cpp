#include "follower/relocate.h"

#include "base/check.h"

namespace tessera::backup {
namespace {

// A key keeps both in a rehash. Versions start at random, so another key in its buckets has the same two by a
// chance of one in 2^56.
uint64_t identity_of(uint64_t version, uint32_t fingerprint) {
  return (version << 16) | (fingerprint << 1) | 1;
}

std::optional<SlotIndex> find_key(const IndexShape& shape, std::span<const uint64_t> identities,
                                  KeyTrace trace, Rank rank) {
  for (const SlotIndex first : shape.buckets(trace.tag)) {
    const auto bucket = identities.subspan(first, kBucketSlots);
    const auto found = std::ranges::find(bucket, identity_of(rank.version(), trace.fingerprint));
    if (found != bucket.end()) return first + static_cast<uint32_t>(found - bucket.begin());
  }
  return std::nullopt;
}

}  // namespace

Task<bool> find_moves(Shard& shard, const Route& route, const Holdings& saved, std::vector<Move>& moves) {
  if (std::ranges::none_of(saved.ranks, &Rank::full)) co_return true;
  std::vector<uint64_t> identities;
  identities.reserve(route.layout.slots());
  for (std::vector<SlotAt> page; identities.size() < route.layout.slots();) {
    if (!co_await read_page(shard, route, identities.size(), page)) co_return false;
    for (const auto& [index, slot] : page)
      identities.push_back(slot.intact() && slot.full() ? identity_of(slot.version(), slot.fingerprint())
                                                        : 0);
  }
  for (uint32_t from = 0; from < saved.traces.size(); ++from) {
    if (!saved.ranks[from].full()) continue;
    if (const auto to = find_key(route.layout.index(), identities, saved.traces[from], saved.ranks[from]))
      moves.push_back({from, *to});
  }
  TESSERA_PROBE("follower found its keys in a new index");
  co_return true;
}

}  // namespace tessera::backup
