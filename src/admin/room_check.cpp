#include "admin/room_check.h"

#include <array>
#include <climits>
#include <ranges>
#include <set>

#include "base/check.h"
#include "format/offspring.h"
#include "format/vote_only.h"
#include "keeper/failover/election.h"
#include "keeper/index/index_sizing.h"
#include "keeper/index/rehash_plan.h"
#include "keeper/space/neighbours.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

// The view that a shard would come to have under this spec. Without a status, every server counts as up.
View foresee(const Spec& spec, ShardId shard, const ClusterStatus* status) {
  View view{.shard = shard, .spec = spec};
  const auto shards = static_cast<uint32_t>(status != nullptr ? status->shards.size() : spec.shards());
  view.splits = static_cast<uint8_t>(HashSlice::among(spec.geometry.shards, shards, shard).splits);
  for (const ServerSpec& server : spec.servers) {
    const ServerStatus* seen = status != nullptr ? status->find(server.address) : nullptr;
    const bool is_replaced = server.memory_bytes == 0 && seen != nullptr && !seen->reachable;
    if (is_replaced) continue;
    view.members.push_back(
        {.id = ++view.last_member,
         .address = server.address,
         .up = seen == nullptr || seen->reachable,
         .region_bytes = seen != nullptr && seen->reachable ? seen->region_bytes : server.memory_bytes,
         .rack = seen != nullptr ? seen->rack : server.rack});
  }
  return view;
}

// Once the servers that are down have returned.
View with_all_up(View view) {
  for (Member& member : view.members) member.up = true;
  return view;
}

// What waits in the log may all be new.
uint64_t bytes_of(const ShardStatus& shard) { return shard.stored_bytes + shard.report.log_bytes; }

HashSlice slice_of(const ClusterStatus& status, const ShardStatus& shard) {
  return HashSlice::among(status.spec.geometry.shards, status.shards.size(), shard.shard);
}

// A shard as it is, or one that splits will make of it.
struct Piece {
  const ShardStatus* whole;
  HashSlice slice;
  uint64_t keys;
  uint64_t bytes;
  Footprint footprint;
};

// Halves the view's index as keepers will, until it has split so often.
void foresee_copies(View view, uint32_t splits,
                    std::map<ShardId, Footprint>& found) {  // NOLINT(misc-no-recursion)
  if (view.splits >= splits || view.index_parts.empty()) {
    found[view.shard] = footprint_of(view, 0, 0);
    return;
  }
  view.copies.clear();
  add_shards(view.spec, view.geometry().shards << splits);
  if (const auto plan = plan_to_align(view, 0)) plan->apply_to(view);
  if (!is_aligned(view)) return;
  foresee_copies(lower_half(view, {.spec = view.spec}), splits, found);
  foresee_copies(upper_half(view, {}), splits, found);
}

// The shards that there are once each has split at least so often.
std::vector<Piece> pieces_after(const ClusterStatus& status, uint32_t splits) {
  std::vector<Piece> pieces;
  for (const ShardStatus& shard : status.shards) {
    const HashSlice now = slice_of(status, shard);
    std::map<ShardId, Footprint> footprints;
    if (shard.has_a_copy) foresee_copies(status.views[shard.shard], splits, footprints);
    for (HashSlice slice{now.roots, std::max(now.splits, splits), now.shard}; slice.shard < slice.count();
         slice.shard += now.count()) {
      const double unmeasured = shard.portions.empty() ? static_cast<double>(now.count()) / slice.count() : 0;
      Portion share{unmeasured, unmeasured};
      for (const auto& [number, portion] : shard.portions) {
        if (number % slice.count() == slice.shard) share += portion;
      }
      pieces.push_back({&shard, slice,
                        static_cast<uint64_t>(share.keys * static_cast<double>(shard.report.keys)),
                        static_cast<uint64_t>(share.bytes * static_cast<double>(bytes_of(shard))),
                        footprints[slice.shard]});
    }
  }
  return pieces;
}

// The counts of splits that shards have now, or will have on their way to that spec.
auto splits_until(const ClusterStatus& status, const Spec& spec) {
  const uint32_t fewest = std::bit_width(status.shards.size() / spec.geometry.shards) - 1;
  return std::views::iota(fewest, std::max(fewest, spec.splits()) + 1);
}

View foresee(const Spec& spec, const Piece& piece, const ClusterStatus& status) {
  View view = foresee(spec, piece.slice.shard, &status);
  view.splits = static_cast<uint8_t>(piece.slice.splits);
  return view;
}

// The size that the keeper of that view's shard would give the berths.
CopySize berth_among(std::span<const Piece> pieces, const View& view) {
  Neighbours neighbours(view);
  uint64_t keys = 0;
  for (const Piece& piece : pieces) {
    if (view.spec.shard_groups[piece.slice.shard] != working_group(view)) continue;
    keys = std::max(keys, piece.keys >> (view.splits - std::min<uint32_t>(view.splits, piece.slice.splits)));
    neighbours.add(piece.footprint);
  }
  return neighbours.berth_for(copy_size_for(view, keys));
}

// For even the smallest records, of as many keys as are announced.
bool has_no_room(const View& view) {
  const uint64_t keys = announced_keys(view);
  const uint64_t columns = Room(view).capacity(copy_size_for(view, keys)).columns;
  return storable_bytes(view.geometry(), columns) <= keys * kRecordHeaderBytes;
}

// How many racks the data of such a view would outlast.
int racks_that_data_survives(View view) {
  return next_segment_can_lose(view, [&](uint32_t member) { return view.is_up(member); });
}

// How many the group could lose, and go on serving.
int racks_to_spare(View view) {
  const IsAlive up = [&](uint32_t member) { return view.is_up(member); };
  view.voters = elect_voters(view);
  return std::min({racks_that_data_survives(view), std::max(service_can_lose(view, up), 0),
                   view.voters.empty() ? INT_MAX : std::max(quorum_can_lose(view, up), 0)});
}

// Each counts by itself, since a group that a rack's loss would stop may have data that outlasts it.
constexpr std::array kMeasures{racks_to_spare, racks_that_data_survives};

// How a shard is less safe under one view than under another, if so.
std::optional<std::string> find_lost_rack(const View& before, const View& after) {
  for (const auto measure : kMeasures) {
    if (measure(after) >= measure(before)) continue;
    return "group " + std::to_string(working_group(after)) + " would survive the loss of " +
           std::to_string(measure(after)) + " racks, and its data survives " +
           std::to_string(measure(before));
  }
  return std::nullopt;
}

// Keepers hold a drain back only for a rack that may return. Once that is removed they would finish it.
std::optional<std::string> find_weakening_drain(const ClusterStatus& status, const Spec& changed) {
  Spec undrained = changed;
  std::string addresses;
  for (ServerSpec& server : undrained.servers) {
    const ServerStatus* seen = status.find(server.address);
    // One that was not draining when the status was read may have been given data since.
    if (!is_leaving(server) || seen == nullptr || !seen->reachable || (seen->draining && !seen->holds_data))
      continue;
    set_leaving(server, false);
    addresses += " " + server.address;
  }
  if (addresses.empty()) return std::nullopt;
  assign_shards(undrained);
  for (const ShardStatus& shard : status.shards) {
    const auto under = [&](const Spec& spec) { return with_all_up(foresee(spec, shard.shard, &status)); };
    const auto loss = find_lost_rack(under(undrained), under(changed));
    if (loss && find_lost_rack(under(status.spec), under(changed)))
      return "a drain is under way, after which " + *loss +
             "; add servers in other racks first, or run `tessera drain --undo" + addresses + "`";
  }
  return std::nullopt;
}

// Whether a server of the group takes data or votes under one spec, and not under the other.
bool loses_a_server(const Spec& before, const Spec& after, uint32_t group) {
  return std::ranges::any_of(before.servers, [&](const ServerSpec& server) {
    const ServerSpec* then = after.find(server.address);
    return server.group == group && !is_leaving(server) && (then == nullptr || is_leaving(*then));
  });
}

// For a change from one spec to another, which both have all those shards.
std::optional<std::string> find_lack_of_room_for(std::span<const Piece> pieces, const ClusterStatus& status,
                                                 const Spec& unchanged, const Spec& changed) {
  // The largest of the shards that would go from one group to another, or stay in it.
  std::map<std::tuple<uint32_t, uint32_t, uint32_t>, const Piece*> largest;
  for (const Piece& piece : pieces) {
    const Piece*& chosen =
        largest[{piece.whole->group, changed.shard_groups[piece.slice.shard], piece.slice.splits}];
    if (chosen == nullptr || piece.bytes > chosen->bytes) chosen = &piece;
  }
  for (const auto& [kind, piece] : largest) {
    const auto [from, to, splits] = kind;
    View view = foresee(changed, *piece, status);
    // Such a group takes shards in only once its servers are back, and one more server can only help it.
    if (group_of(view).servers.size() < changed.geometry.least_servers()) {
      if (from == to) continue;
      view = with_all_up(std::move(view));
    }
    const View before = foresee(unchanged, *piece, status);
    // Shards that leave take room until they have gone, and the others must go on taking puts meanwhile.
    std::set<ShardId> present;
    for (const Piece& each : pieces) {
      if (each.whole->group == to) present.insert(each.slice.shard);
    }
    const bool moves_blocks = from == to && group_of(view).servers.size() < group_of(before).servers.size();
    const CopySize size = berth_among(pieces, view);
    const Room now(before);
    const Room then(view);
    for (const auto& [had, left] :
         {std::pair(now.capacity(size), then.capacity(size)),
          {now.for_now(size), Room(view, present).for_now(size)},
          {now.for_moves(size), moves_blocks ? then.for_moves(size) : now.for_moves(size)}}) {
      const uint64_t storable = storable_bytes(changed.geometry, left.columns);
      if (piece->bytes < storable || left.columns >= had.columns) continue;
      return "group " + std::to_string(to) + " would have room for " + std::to_string(storable / kMiB) +
             " MiB of each shard" +
             (piece->slice == slice_of(status, *piece->whole) ? "" : " after the split that is under way") +
             ", and a shard would take " + std::to_string(divide_up(piece->bytes, kMiB)) + " MiB" +
             (piece->bytes - std::min(piece->bytes, piece->whole->report.log_bytes) < storable
                  ? " if all in its log is new; let that be folded, or"
                  : ";") +
             " add servers, evenly over its racks, or delete data first";
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_lack_of_room(const Spec& spec) {
  for (ShardId shard{}; shard < spec.geometry.shards; ++shard) {
    if (place_in_group(View{.spec = spec}, shard) > 0) continue;
    View view = foresee(spec, shard, nullptr);
    // Only memory is in question here.
    view.spec.geometry.max_segments = std::max(spec.geometry.max_segments, 64U);
    if (!has_no_room(view)) continue;
    // The least memory is searched for, by a sixteenth at a time.
    uint64_t least = kMiB;
    for (; has_no_room(view) && least < kAddressSpace; least = round_up(least + (least / 16), kMiB)) {
      for (Member& member : view.members) member.region_bytes = std::max(member.region_bytes, least);
    }
    return "the servers of group " + std::to_string(spec.shard_groups[shard]) +
           " have too little memory: this cluster needs " + std::to_string(least / kMiB) +
           " MiB on each server";
  }
  return std::nullopt;
}

std::optional<std::string> find_lack_of_room(const ClusterStatus& status, Spec changed) {
  assign_shards(changed);
  // A split that is stored goes on with or without the change, even if no keeper has seen it yet.
  Spec unchanged = status.spec;
  add_shards(unchanged, changed.shards());
  for (const uint32_t splits : splits_until(status, changed)) {
    if (auto lack = find_lack_of_room_for(pieces_after(status, splits), status, unchanged, changed))
      return lack;
    if (TESSERA_MUTANT(drain_forgets_the_split)) break;
  }
  return std::nullopt;
}

std::optional<std::string> find_lack_of_room_to_split(const ClusterStatus& status, const Spec& changed) {
  const std::vector<Piece> pieces = pieces_after(status, changed.splits());
  for (const Piece& piece : pieces) {
    const View view = with_all_up(foresee(changed, piece, status));
    const uint64_t storable =
        storable_bytes(changed.geometry, Room(view).capacity(berth_among(pieces, view)).columns);
    if (piece.bytes < storable) continue;
    return "each shard has a log and a reserve, so group " + std::to_string(working_group(view)) +
           " would have room for " + std::to_string(storable / kMiB) + " MiB of each, and one would take " +
           std::to_string(divide_up(piece.bytes, kMiB)) + " MiB; add servers or groups first";
  }
  return std::nullopt;
}

std::optional<std::string> find_too_few_homes(const ClusterStatus& status, Spec changed) {
  for (const ShardStatus& shard : status.shards) {
    const View view = foresee(changed, shard.shard, &status);
    const CopySize size = copy_size_for(view, with_margin(shard.report.keys));
    if (shard.stored_bytes >= Room(view).outgrows_homes_at(size, changed.tuning.homes))
      return "group " + std::to_string(shard.group) +
             " is too full for so few homes, and its keepers would raise the number again";
  }
  return std::nullopt;
}

std::optional<std::string> find_lasting_weakness(const ClusterStatus& status, Spec changed) {
  assign_shards(changed);
  for (const auto measure : kMeasures) {
    const auto spare_in = [&](const Spec& spec) {
      std::map<uint32_t, int> by_group;
      for (ShardId shard{}; shard < spec.shards(); ++shard) {
        if (!by_group.contains(spec.shard_groups[shard]))
          by_group[spec.shard_groups[shard]] = measure(with_all_up(foresee(spec, shard, &status)));
      }
      return by_group;
    };
    const int now = std::ranges::min(spare_in(status.spec) | std::views::values);
    const auto then = spare_in(changed);
    for (const ShardStatus& shard : status.shards) {
      const uint32_t group = changed.shard_groups[shard.shard];
      if (group == shard.group || then.at(group) >= now) continue;
      return "shards would move to group " + std::to_string(group) + ", which survives the loss of " +
             std::to_string(then.at(group)) + " racks, and the cluster survives " + std::to_string(now) +
             "; add servers in other racks first";
    }
  }
  if (auto drain = find_weakening_drain(status, changed)) return drain;
  return find_lack_of_room(status, std::move(changed));
}

std::optional<std::string> find_weakness(const ClusterStatus& status, Spec changed) {
  assign_shards(changed);
  std::set<std::pair<uint32_t, uint32_t>> seen;
  for (const ShardStatus& shard : status.shards) {
    const uint32_t group = changed.shard_groups[shard.shard];
    if (group == shard.group && !loses_a_server(status.spec, changed, group)) continue;
    if (!seen.emplace(shard.group, group).second) continue;
    const View view = foresee(changed, shard.shard, &status);
    if (const size_t up = group_of(view).servers.size(); up < changed.geometry.least_servers()) {
      return "group " + std::to_string(group) + " would have " + std::to_string(up) +
             " servers up, and its code needs " + std::to_string(changed.geometry.least_servers());
    }
    // Servers that are down may return, and the change would then have cost a rack after all.
    for (const bool all_up : {false, true}) {
      const auto under = [&](const Spec& spec) {
        const View then = foresee(spec, shard.shard, &status);
        return all_up ? with_all_up(then) : then;
      };
      const auto loss = find_lost_rack(under(status.spec), under(changed));
      if (!loss) continue;
      return *loss + (all_up ? " with every server up; remove those that are dead, or" : " now;") +
             " add servers in other racks first";
    }
  }
  return find_lack_of_room(status, std::move(changed));
}

}  // namespace tessera
