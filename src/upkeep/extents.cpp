#include "upkeep/extents.h"

#include "base/check.h"
#include "upkeep/chunks.h"
#include "upkeep/placement.h"

namespace tessera {
namespace {

using Use = ExtentEntry::Use;

constexpr Duration kSparesKept = 4s;

bool is_free(const ExtentEntry& entry) { return entry.free(); }

}  // namespace

Task<> Extents::refresh() {
  const uint64_t extent_bytes = tenure_.geometry().extent_bytes;
  tables_.clear();
  Round round;
  for (const Member& member : tenure_.view().members) {
    Link* link = tenure_.if_up(member.id);
    if (link == nullptr) continue;
    const uint64_t region_bytes = link->welcome().region_bytes;
    Table& table = tables_[member.id];
    table.first = tenure_.directory().first_extent(extent_bytes, region_bytes);
    table.entries.resize(region_bytes / extent_bytes);
    round.read(*link, tenure_.directory().extent_entry(0), mutable_bytes_in(table.entries));
  }
  co_await round;
  std::erase_if(tables_, [&](const auto& table) { return tenure_.if_up(table.first) == nullptr; });
  for (auto& [member, table] : tables_) repair(*tenure_.if_up(member), table);
}

void Extents::repair(Link& link, Table& table) {
  const auto is_intact = [](Word word) { return std::bit_cast<ExtentEntry>(word).intact(); };
  for (uint64_t extent = table.first; extent < table.entries.size(); ++extent) {
    ExtentEntry& entry = table.entries[extent];
    const auto right = entry.intact() ? std::nullopt : nearest_intact(entry.word(), is_intact);
    if (!right) continue;
    link.cas(tenure_.directory().extent_entry(extent), entry.word(), *right);
    entry = std::bit_cast<ExtentEntry>(*right);
    ++tenure_.report().repairs;
  }
}

std::map<uint32_t, uint64_t> Extents::free_extents() const {
  std::map<uint32_t, uint64_t> free;
  for (const auto& [member, table] : tables_) {
    if (tenure_.if_up(member) != nullptr) free[member] = table.count(is_free) + spares_.count(member);
  }
  return free;
}

uint64_t Extents::extents_of(uint32_t member) const {
  const auto table = tables_.find(member);
  return table == tables_.end() ? 0 : table->second.entries.size() - table->second.first;
}

bool Extents::has_extents_on(uint32_t member) const {
  const auto table = tables_.find(member);
  return table != tables_.end() &&
         table->second.count([&](const ExtentEntry& entry) { return entry.belongs_to(tenure_.shard()); }) > 0;
}

// The lowest free extents, so that a server touches no more pages than its peak use needs.
Task<bool> Extents::take(uint32_t member, ExtentEntry entry, uint64_t count, std::vector<uint32_t>& taken) {
  while (count > 0) {
    Link* link = tenure_.if_up(member);
    const auto found = tables_.find(member);
    if (link == nullptr || found == tables_.end() || found->second.count(is_free) < count) co_return false;
    Table& table = found->second;

    // Shards that fail over together want copies on one server, and would race for it one after another.
    const uint64_t rank = entry.use() == Use::kBlock ? 0 : place_in_group(tenure_.view(), tenure_.shard());
    const uint64_t left_to_others = std::min(rank * tenure_.layout().extents(), table.count(is_free) - count);
    uint64_t passed = 0;
    std::vector<uint32_t> tried;
    std::vector<Word> before(count);
    Round round;
    for (auto extent = static_cast<uint32_t>(table.first); tried.size() < count; ++extent) {
      if (!table.entries[extent].free() || ++passed <= left_to_others) continue;
      table.entries[extent] = entry;
      round.cas(*link, tenure_.directory().extent_entry(extent), {}, entry.word(), before[tried.size()]);
      tried.push_back(extent);
    }
    if (!co_await round) co_return false;
    for (size_t i = 0; i < tried.size(); ++i) {
      if (before[i] != Word{}) continue;
      taken.push_back(tried[i]);
      --count;
    }
    if (count == 0) break;
    // Another shard has taken some. After a failover that can be a whole copy, too many to find one at a
    // time.
    Round reading;
    reading.read(*link, tenure_.directory().extent_entry(0), mutable_bytes_in(table.entries));
    if (!co_await reading) co_return false;
  }
  co_return true;
}

Task<std::optional<Copy>> Extents::new_copy(uint32_t member, uint64_t extents) {
  if (free_extents()[member] < extents) co_return std::nullopt;
  Copy copy{.member = member, .salt = TESSERA_MUTANT(no_salt) ? 1 + member : tenure_.env().random() | 1};
  sweep_due_ = true;
  if (!co_await take(member, {tenure_.shard(), Use::kFirstOfCopy, copy.salt}, 1, copy.extents))
    co_return std::nullopt;
  if (!co_await extend(copy, extents)) co_return std::nullopt;
  co_return copy;
}

Task<bool> Extents::extend(Copy& copy, uint64_t extents) {
  sweep_due_ = true;
  return take(copy.member, {tenure_.shard(), Use::kCopy, copy.salt}, extents - copy.extents.size(),
              copy.extents);
}

bool Extents::plentiful() const {
  const uint64_t enough = tenure_.layout().extents() + (uint64_t{2} * shards_in_group(tenure_.view()));
  return !tables_.empty() && std::ranges::all_of(tables_, [&](const auto& table) {
    return table.second.count(is_free) >= enough;
  });
}

void Extents::release(const Segment& segment) {
  if (spares_.empty()) spares_until_ = tenure_.env().now() + kSparesKept;
  for (const Column& column : segment.columns) spares_.emplace(column.member, column.extent);
  if (spares_.size() > 3 * segment.columns.size() || !plentiful()) ask_for_sweep();
}

Task<bool> Extents::take_block(Column& column) {
  if (const auto spare = spares_.find(column.member); spare != spares_.end()) {
    TESSERA_PROBE("extent reused");
    column.extent = spares_.extract(spare).mapped();
    co_return true;
  }
  std::vector<uint32_t> taken;
  if (!co_await take(column.member, {tenure_.shard(), Use::kBlock, 0}, 1, taken)) co_return false;
  column.extent = taken.front();
  co_return true;
}

Extents::Places Extents::places_of_copies() const {
  Places places;
  for (const auto* copies : {&tenure_.view().copies, &tenure_.view().retired}) {
    for (const Copy& copy : *copies) {
      for (const uint32_t extent : copy.extents) places.emplace(copy.member, extent);
    }
  }
  return places;
}

Task<> Extents::sweep_copies() {
  const Places named = places_of_copies();
  co_await refresh();
  for (const auto& [member, table] : tables_) co_await sweep_member(member, named, false);
}

Task<bool> Extents::sweep(SegmentTable& segments) {
  TESSERA_CHECK(segments.in_sync(), "a copy's table may still name what would be freed");
  spares_.clear();
  Places named = places_of_copies();
  for (const auto& [id, state] : segments.all()) {
    for (const Column& column : state.segment.columns) named.emplace(column.member, column.extent);
  }
  co_await refresh();
  // A member that is missed here is swept when it is next taken over.
  sweep_due_ = false;
  for (const auto& [member, table] : tables_) {
    if (!co_await sweep_member(member, named, true)) sweep_due_ = true;
  }
  co_return true;
}

Task<bool> Extents::sweep_member(uint32_t member, const Places& named, bool blocks_too) {
  Link* link = tenure_.if_up(member);
  if (link == nullptr) co_return false;
  Table& table = tables_[member];
  std::vector<uint32_t> orphans;
  for (auto extent = static_cast<uint32_t>(table.first); extent < table.entries.size(); ++extent) {
    const ExtentEntry& entry = table.entries[extent];
    // A commit whose outcome is unknown may name a copy's extents.
    if (entry.belongs_to(tenure_.shard()) && !named.contains({member, extent}) &&
        (entry.use() == Use::kBlock ? blocks_too : tenure_.certain())) {
      orphans.push_back(extent);
    }
  }
  // Clients may still own chunks in a dropped copy. The newer epoch here keeps them from using new ones.
  const auto first_of_copy = [&](uint32_t extent) {
    return table.entries[extent].use() == Use::kFirstOfCopy;
  };
  std::vector<Word> ignored(orphans.size());
  for (const uint32_t extent : orphans) {
    if (!first_of_copy(extent)) continue;
    const Copy dropped{.member = member, .salt = table.entries[extent].salt(), .extents = {extent}};
    ChunkTable chunks(tenure_.geometry().log_units());
    if (!co_await read_words(tenure_, dropped, CopyLayout::chunk_entry(0), chunks)) co_return false;
    Round cuts;
    for (const Word word : chunks) {
      // A copy that was never laid out has no good entry at all.
      const ChunkEntry entry = ChunkEntry(word).corrected().value_or(ChunkEntry());
      if (entry.open() && !TESSERA_MUTANT(free_without_cut)) cuts.cut(*link, entry.connection());
    }
    if (!co_await cuts) co_return false;
  }
  Round round;
  for (size_t i = 0; i < orphans.size(); ++i) {
    round.cas(*link, tenure_.directory().extent_entry(orphans[i]),
              std::exchange(table.entries[orphans[i]], {}).word(), {}, ignored[i]);
  }
  co_return co_await round;
}

uint32_t Extents::missing_servers() const {
  const View& view = tenure_.view();
  return std::ranges::count_if(view.spec.servers, [&](const ServerSpec& server) {
    const Member* member = view.member_at(server.address);
    return !server.draining && server.group == view.spec.shard_groups[view.shard] &&
           (member == nullptr || !tables_.contains(member->id));
  });
}

uint32_t Extents::homes(const View& view) const {
  uint64_t room = 0;
  for (const Member& member : view.members) {
    if (is_eligible(view, member.id)) room = std::max(room, tenure_.extents_at(member.address) / 3);
  }
  const uint64_t copies = view.geometry().m + 1;
  const uint64_t servers =
      room == 0 ? 0 : divide_up(shards_in_group(view) * copies * tenure_.layout().extents(), room);
  return static_cast<uint32_t>(std::max<uint64_t>(view.spec.tuning.homes, servers > copies ? servers : 1));
}

std::optional<uint64_t> Extents::quota(SegmentTable& segments) const {
  const auto unread = [&](const Member& member) { return member.up && !tables_.contains(member.id); };
  if (std::ranges::any_of(tenure_.view().members, unread)) return std::nullopt;
  const Geometry& geometry = tenure_.geometry();
  const View& view = tenure_.view();
  // So is that of a group which the shard has yet to enter, and whose servers have not all been heard.
  if (!is_eligible(view, tenure_.home().member) && missing_servers() > 0) return std::nullopt;
  // By where the group's copies belong, and not where they are. A move holds more for a while, and
  // unevenly, which borrows the room that is kept for a lost server and must refuse no put.
  std::map<uint32_t, uint64_t> for_copies;
  for (uint32_t shard = 0; shard < geometry.shards; ++shard) {
    if (view.spec.shard_groups[shard] != view.spec.shard_groups[view.shard]) continue;
    std::vector<uint32_t> sites = rank_sites(view, shard, homes(view));
    sites.resize(std::min<size_t>(sites.size(), geometry.m + 1));
    for (const uint32_t member : sites) for_copies[member] += tenure_.layout().extents();
  }
  std::vector<uint64_t> rooms;
  for (const auto& [member, table] : tables_) {
    if (is_eligible(view, member))
      rooms.push_back(extents_of(member) - std::min(extents_of(member), for_copies[member]));
  }
  const uint64_t shards = shards_in_group(tenure_.view());
  const auto share_of = [&](const std::vector<uint64_t>& extents) {
    return segments_that_fit(geometry, extents, shards * geometry.max_segments) / shards;
  };
  // A full log, and a segment each for fresh records, survivors and a rebuilt block.
  const uint64_t reserve = divide_up(geometry.log_bytes, geometry.segment_bytes()) + 3;
  const auto less = [](uint64_t share, uint64_t kept) { return share - std::min(share, kept); };
  const uint64_t share = share_of(rooms);
  const uint32_t missing = missing_servers();
  // A loss spends the room that was kept for it.
  if (rooms.empty() || missing == 1) return less(share, reserve);
  if (missing == 0) {
    rooms.erase(std::ranges::max_element(rooms));
    return less(std::min(share, share_of(rooms)), reserve);
  }

  // No room was kept for further losses, so the shard goes on with whatever there is. A segment from before
  // takes no more of each server than a narrow one does, and holds more. The reserve gives way too: a log
  // that cannot be folded only waits.
  const uint32_t k = k_for(geometry, rooms.size());
  uint64_t further_columns = 0;
  for (const auto& [id, state] : segments.all()) further_columns += less(state.segment.k, k);
  return less(share + (further_columns / geometry.k), std::clamp<uint64_t>(share / 2, 2, reserve));
}

bool Extents::has_room_for_copy() const {
  const View& view = tenure_.view();
  bool anywhere_else = false;
  for (const auto& [member, free] : free_extents()) {
    if (!is_eligible(view, member) || std::ranges::count(view.copies, member, &Copy::member) != 0) continue;
    if (free >= tenure_.layout().extents()) return true;
    anywhere_else = true;
  }
  return !anywhere_else || missing_servers() > 0;
}

}  // namespace tessera
