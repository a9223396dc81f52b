#include "keeper/space/room.h"

#include "keeper/space/berths.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

// A segment each for fresh records, for the survivors of cleaning and for a rebuilt block.
constexpr uint64_t kWorkingSegments = 3;
// So much of a quota is left to garbage: cleaning cannot get below that at a useful speed.
constexpr uint64_t kGarbageOneIn = 20;

uint64_t less(uint64_t amount, uint64_t taken) { return amount - std::min(amount, taken); }

// A server takes one column of a segment at most, and a rack `of_a_rack`.
uint64_t segments_that_fit(std::span<const Group::Server> servers, uint64_t columns, uint64_t of_a_rack,
                           uint64_t most) {
  const uint64_t of_a_server = divide_up(columns, servers.size());
  for (uint64_t segments = most;;) {
    std::map<uint32_t, uint64_t> racks;
    for (const Group::Server& server : servers)
      racks[server.domain] += std::min(server.extents, segments * of_a_server);
    uint64_t blocks = 0;
    for (const auto& [domain, count] : racks) blocks += std::min(count, segments * of_a_rack);
    if (blocks / columns >= segments) return segments;
    segments = blocks / columns;
  }
}

}  // namespace

Room::Room(const View& view, std::set<ShardId> also_present)
    : geometry_(view.geometry()), group_(group_of(view)), shards_(shards_in_group(view)) {
  const uint32_t number = working_group(view);
  const std::span groups = groups_of_its_peers(view);
  also_present.insert(view.shard);
  std::erase_if(also_present,
                [&](ShardId shard) { return shard >= groups.size() || groups[shard] == number; });
  present_ = std::ranges::count(groups, number) + also_present.size();
  if (also_present.contains(view.shard)) shards_ = present_;
}

Room::Kept Room::berths(CopySize size, uint32_t count) const {
  const uint64_t extents = std::max(count * size.extents, divide_up(count, 2) * size.unsplit);
  Kept kept;
  for (const Group::Server& server : group_.listed)
    kept[server.place] = server.has_berths ? extents + size.to_resize : 0;
  return kept;
}

// With many servers out, the others hold more copies than they have berths.
Room::Kept Room::berths_now(CopySize size, uint32_t ceded) const {
  const uint64_t servers = std::max<size_t>(group_.servers.size(), 1);
  const uint32_t even_share = divide_up(present_ * std::min<uint64_t>(geometry_.m + 1, servers), servers);
  return berths(size, std::max(berths_for(geometry_, group_, present_) - ceded, even_share));
}

Room::Kept Room::with_copies(Kept kept, CopySize size, uint32_t homes, uint32_t more) const {
  std::map<uint32_t, uint64_t> held;
  for (const auto& members : place_copies(geometry_, group_, shards_, homes)) {
    for (const uint32_t member : members) ++held[member];
  }
  for (const Group::Server& server : group_.servers) {
    if (const uint64_t copies = held[server.member]; copies > 0)
      kept[server.place] = std::max(kept[server.place], ((copies + more) * size.extents) + size.to_resize);
  }
  return kept;
}

Quota Room::share_of(std::vector<Group::Server> servers, const Kept& kept, uint32_t shards,
                     Narrowing narrowing) const {
  // The smallest are left out first.
  std::ranges::sort(servers, std::greater(), &Group::Server::extents);
  std::vector<size_t> counts{servers.size()};
  for (size_t count = geometry_.m + 1; count < servers.size() && narrowing != Narrowing::kNone; ++count) {
    if (servers[count].extents < servers[count - 1].extents) counts.push_back(count);
  }
  for (Group::Server& server : servers) server.extents = less(server.extents, kept.at(server.place));
  const uint32_t of_a_rack = columns_of_a_rack(geometry_, servers);

  Quota best;
  for (const size_t count : counts) {
    const auto some = std::span(servers).first(count);
    // A group that can lose a rack must stay able to. In any other, the racks that are left take more
    // columns.
    const uint32_t limit = of_a_rack <= geometry_.m ? of_a_rack : columns_of_a_rack(geometry_, some);
    for (uint64_t k = less(columns_apart(geometry_, some, limit), geometry_.m); k > 0; --k) {
      const uint64_t segments =
          segments_that_fit(some, k + geometry_.m, limit, uint64_t{shards} * geometry_.max_segments) / shards;
      // Writers are slowed before a log overfills its shard. So its last quarter may take half of the room
      // that is left to garbage, and on small servers the room for the rest gives way too.
      const uint64_t of_a_log = divide_up(geometry_.log_bytes, k * geometry_.extent_bytes);
      const uint64_t for_the_log = of_a_log - std::min(of_a_log / 4, segments / (2 * kGarbageOneIn));
      const uint64_t reserve =
          std::clamp(segments - (segments / 2), kWorkingSegments, kWorkingSegments + for_the_log);
      best = std::max(best, Quota{less(segments, reserve) * k, (reserve - kWorkingSegments) * k});
      if (narrowing != Narrowing::kAny) break;
    }
  }
  return best;
}

Quota Room::after_any_loss(const Kept& kept) const {
  std::optional<Quota> least;
  for (const Group::Server& lost : group_.listed) {
    if (kept.at(lost.place) > lost.extents) return {};
    std::vector<Group::Server> rest = group_.listed;
    std::erase_if(rest, [&](const Group::Server& server) { return server.place == lost.place; });
    const Quota quota = share_of(std::move(rest), kept, shards_, Narrowing::kPastSmallServers);
    least = std::min(least.value_or(quota), quota);
  }
  return least.value_or(Quota{});
}

Quota Room::capacity(CopySize size) const {
  return after_any_loss(berths(size, berths_for(geometry_, group_, shards_)));
}

Quota Room::for_now(CopySize size) const {
  return share_of(group_.servers, berths_now(size), present_, Narrowing::kAny);
}

Quota Room::for_moves(CopySize size) const {
  return share_of(group_.servers, berths(size, berths_for(geometry_, group_, shards_)), shards_,
                  Narrowing::kNone);
}

Quota Room::with_homes(CopySize size, uint32_t homes) const {
  return after_any_loss(with_copies(berths(size, berths_for(geometry_, group_, shards_)), size,
                                    count_homes(geometry_, group_, shards_, homes), 0));
}

uint64_t Room::outgrows_homes_at(CopySize size, uint32_t homes) const {
  const uint64_t columns = with_homes(size, homes).columns;
  if (columns >= capacity(size).columns) return ~uint64_t{0};
  const uint64_t storable = storable_bytes(geometry_, columns);
  return most_that([&](uint64_t stored) { return with_margin(stored) <= storable; }, storable);
}

Room::Plan Room::plan(CopySize size, uint32_t homes, uint32_t more) const {
  const Kept kept = with_copies(berths_now(size, ceded_), size, homes, more);
  Plan plan{.quota = share_of(group_.servers, kept, present_, Narrowing::kNone)};
  for (const Group::Server& server : group_.servers) plan.kept[server.member] = kept.at(server.place);
  return plan;
}

bool Room::cede_berths(CopySize size, const std::function<bool(Quota)>& suffices) {
  const uint32_t all = berths_for(geometry_, group_, shards_);
  const int64_t left = std::ranges::count(group_.listed, true, &Group::Server::has_berths) - 1;
  const uint64_t least = divide_up(uint64_t{shards_} * (geometry_.m + 1), std::max<int64_t>(left, 1));
  uint32_t count = all;
  while (count > least && !suffices(after_any_loss(berths(size, count)))) --count;
  return std::exchange(ceded_, all - count) != all - count;
}

uint64_t storable_bytes(const Geometry& geometry, uint64_t columns) {
  return columns * geometry.extent_bytes / kGarbageOneIn * (kGarbageOneIn - 1);
}

uint64_t usable_bytes(const DataSize& contents, const std::function<uint64_t(uint64_t)>& storable) {
  const auto real = [](uint64_t number) { return static_cast<double>(number); };
  const uint64_t now = storable(contents.keys);
  if (contents.stored_bytes >= now) {
    // A keeper that has yet to count knows its segments, but of no live bytes.
    if (contents.live_bytes == 0) return 0;
    // Fewer keys need a smaller index, and so have more room for their records.
    const auto fits = [&](uint64_t live) {
      const double share = real(live) / real(contents.live_bytes);
      return real(contents.stored_bytes) * share <=
             real(storable(static_cast<uint64_t>(real(contents.keys) * share)));
    };
    return most_that(fits, contents.live_bytes);
  }
  // The first few keys say little about the rest, so they are averaged with bytes that have no overhead.
  const double sample = real(contents.live_bytes) + (real(now) / 256);
  const double stored_for_a_byte = (real(contents.stored_bytes) + (real(now) / 256)) / sample;
  const double keys_for_a_byte = real(contents.keys) / sample;
  const auto fits = [&](uint64_t more) {
    return real(contents.stored_bytes) + (real(more) * stored_for_a_byte) <=
           real(storable(contents.keys + static_cast<uint64_t>(real(more) * keys_for_a_byte)));
  };
  return contents.live_bytes + most_that(fits, now);
}

}  // namespace tessera
