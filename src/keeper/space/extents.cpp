#include "keeper/space/extents.h"

#include <deque>

#include "base/check.h"
#include "format/offspring.h"
#include "keeper/failover/drafts.h"
#include "keeper/log_io.h"
#include "keeper/space/loan.h"

namespace tessera {
namespace {

using Use = ExtentEntry::Use;

constexpr Duration kSparesKept = 4s;
constexpr Duration kBetweenLooksForRoom = 100ms;

bool is_block(const ExtentEntry& entry) { return !entry.free() && entry.use() == Use::kBlock; }

}  // namespace

void Extents::Table::set(uint32_t extent, ExtentEntry entry) {
  const ExtentEntry before = std::exchange(entries[extent], entry);
  free = free + (entry.free() ? 1 : 0) - (before.free() ? 1 : 0);
  blocks = blocks + (is_block(entry) ? 1 : 0) - (is_block(before) ? 1 : 0);
}

std::set<ShardId> Extents::neighbours_in(const Table& table) const {
  std::set<ShardId> shards;
  for (const ExtentEntry& entry : table.handed_out()) {
    if (entry.use() == Use::kFirstOfCopy && entry.intact() && !is_its_own(owner_.view(), entry))
      shards.insert(entry.shard());
  }
  return shards;
}

size_t Extents::neighbours_on(uint32_t member) const {
  const auto table = tables_.find(member);
  return table == tables_.end() ? 0 : neighbours_in(table->second).size();
}

// Other jobs go on using the old table until the new one has arrived.
Task<bool> Extents::read_table(uint32_t member) {
  Link* link = owner_.if_up(member);
  if (link == nullptr) co_return false;
  const uint64_t region_bytes = link->welcome().region_bytes;
  const uint64_t extent_bytes = owner_.geometry().extent_bytes;
  Table table{.first = owner_.directory().first_extent(extent_bytes, region_bytes),
              .entries = std::vector<ExtentEntry>(region_bytes / extent_bytes)};
  Round round;
  round.read(*link, owner_.directory().extent_entry(0), mutable_bytes_in(table.entries));
  if (const auto last = tables_.find(member); last != tables_.end()) {
    for (const ShardId shard : neighbours_in(last->second)) table.footprints.try_emplace(shard);
  } else {
    for (ShardId shard{}; shard < owner_.view().spec.shards(); ++shard) table.footprints.try_emplace(shard);
  }
  for (auto& [shard, footprint] : table.footprints)
    round.read(*link, owner_.directory().report(shard) + offsetof(Report, footprint),
               mutable_bytes_of(footprint));
  if (!co_await round) co_return false;
  repair(*link, table);
  std::erase_if(table.footprints,
                [present = neighbours_in(table)](const auto& each) { return !present.contains(each.first); });
  table.free = std::ranges::count_if(table.handed_out(), &ExtentEntry::free);
  table.blocks = std::ranges::count_if(table.handed_out(), is_block);
  tables_[member] = std::move(table);
  co_return true;
}

Task<> Extents::refresh() {
  bool all = true;
  TaskGroup reads(owner_.env());
  for (const Member& member : owner_.view().members) reads.spawn(read_table(member.id), all);
  co_await reads.join();
  std::erase_if(tables_, [&](const auto& table) { return owner_.if_up(table.first) == nullptr; });
}

void Extents::repair(Link& link, Table& table) {
  const auto is_intact = [](Word word) { return std::bit_cast<ExtentEntry>(word).intact(); };
  for (uint64_t extent = table.first; extent < table.entries.size(); ++extent) {
    ExtentEntry& entry = table.entries[extent];
    const auto right = entry.intact() ? std::nullopt : nearest_intact(entry.word(), is_intact);
    if (!right) continue;
    link.cas(owner_.directory().extent_entry(extent), entry.word(), *right);
    entry = std::bit_cast<ExtentEntry>(*right);
    owner_.count(&Report::repairs);
  }
}

int64_t Extents::over_its_share(uint32_t member, const Table& table, const Counts& for_copies) const {
  const auto found = for_copies.find(member);
  const uint64_t kept = std::min(found == for_copies.end() ? 0 : found->second, table.handed_out().size());
  return static_cast<int64_t>(table.blocks - spares_.count(member) + kept - table.handed_out().size());
}

Extents::Counts Extents::free_extents_beside(const Counts& for_copies) const {
  Counts free;
  for (const auto& [member, table] : tables_) {
    if (owner_.if_up(member) == nullptr) continue;
    free[member] = std::min<uint64_t>(table.free + spares_.count(member),
                                      std::max<int64_t>(-over_its_share(member, table, for_copies), 0));
  }
  return free;
}

const Roles& Extents::roles() const {
  const View& view = owner_.view();
  if (!roles_ || roles_->first != view.revision) roles_.emplace(view.revision, Roles(view));
  return roles_->second;
}

uint64_t Extents::excess_blocks(uint32_t member) const {
  const auto table = tables_.find(member);
  return table == tables_.end() ? 0 : std::max<int64_t>(over_its_share(member, table->second, kept_), 0);
}

bool Extents::would_crowd(const Counts& for_copies) const {
  return std::ranges::any_of(
      tables_, [&](const auto& table) { return over_its_share(table.first, table.second, for_copies) > 0; });
}

uint64_t Extents::largest_copy() const {
  uint64_t most = 0;
  std::map<uint64_t, uint64_t> by_salt;
  for (const auto& [member, table] : tables_) {
    if (table.free + table.blocks == table.handed_out().size()) continue;
    for (const ExtentEntry& entry : table.handed_out()) {
      if (!entry.free() && !is_block(entry)) most = std::max(most, ++by_salt[entry.salt()]);
    }
  }
  return most;
}

std::map<ShardId, Footprint> Extents::footprints() const {
  const View& view = owner_.view();
  const uint32_t group = working_group(view);
  const auto rank = [](Footprint of) {
    return std::array<uint64_t, 3>{of.epoch, of.copy_extents, of.stored_bytes};
  };
  std::map<ShardId, Footprint> latest;
  for (const auto& [member, table] : tables_) {
    if (!view.is_up(member) || group_of_member(view, member) != group) continue;
    for (const auto& [shard, footprint] : table.footprints) {
      if (passes_word_check(std::bit_cast<Word>(footprint)) && rank(footprint) > rank(latest[shard]))
        latest[shard] = footprint;
    }
  }
  return latest;
}

std::set<ShardId> Extents::shards_present() const {
  std::vector<bool> present(owner_.view().slice().count());
  for (const auto& [member, table] : tables_) {
    if (!is_eligible(owner_.view(), member)) continue;
    for (const ExtentEntry& entry : table.handed_out()) {
      if (!entry.free() && entry.shard() < present.size()) present[entry.shard()] = true;
    }
  }
  std::set<ShardId> shards;
  for (ShardId shard{}; shard < present.size(); ++shard) {
    if (present[shard]) shards.insert(shard);
  }
  return shards;
}

uint64_t Extents::extents_of(uint32_t member) const {
  const auto table = tables_.find(member);
  return table == tables_.end() ? 0 : table->second.entries.size() - table->second.first;
}

bool Extents::has_extents_on(uint32_t member) const {
  const auto table = tables_.find(member);
  return table != tables_.end() &&
         std::ranges::any_of(table->second.handed_out(),
                             [&](const ExtentEntry& entry) { return is_its_own(owner_.view(), entry); });
}

// The lowest free extents, so that a server touches no more pages than its peak use needs.
Task<bool> Extents::take(uint32_t member, ExtentEntry entry, uint64_t count, std::vector<uint32_t>& taken) {
  while (count > 0) {
    Link* link = owner_.if_up(member);
    const auto found = tables_.find(member);
    if (link == nullptr || found == tables_.end() || found->second.free < count) co_return false;
    Table& table = found->second;

    // Shards that fail over together want copies on one server, and would race for it one after another.
    const uint64_t rank = entry.use() == Use::kBlock ? 0 : place_in_group(owner_.view(), owner_.shard());
    const uint64_t left_to_others = std::min(rank * owner_.layout().extents(), table.free - count);
    uint64_t passed = 0;
    std::vector<uint32_t> tried;
    std::vector<Word> before(count);
    Round round;
    for (auto extent = static_cast<uint32_t>(table.first); tried.size() < count; ++extent) {
      if (!table.entries[extent].free() || ++passed <= left_to_others) continue;
      table.set(extent, entry);
      round.cas(*link, owner_.directory().extent_entry(extent), {}, entry.word(), before[tried.size()]);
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
    if (!co_await read_table(member)) co_return false;
  }
  co_return true;
}

Task<std::optional<Copy>> Extents::new_copy(uint32_t member, uint64_t extents) {
  if (!tables_.contains(member) || tables_.at(member).free < extents) co_return std::nullopt;
  Copy copy{.member = member, .salt = TESSERA_MUTANT(no_salt) ? 1 + member : owner_.env().random() | 1};
  sweep_due_ = true;
  if (!co_await take(member, {owner_.shard(), Use::kFirstOfCopy, copy.salt}, 1, copy.extents))
    co_return std::nullopt;
  if (!co_await extend(copy, extents)) co_return std::nullopt;
  co_return copy;
}

Task<bool> Extents::take_head(Copy& copy) {
  copy.extents.clear();
  sweep_due_ = true;
  co_return co_await read_table(copy.member) &&
      co_await take(copy.member, {owner_.shard(), Use::kFirstOfCopy, copy.salt}, 1, copy.extents) &&
      co_await extend(copy, owner_.layout().extents_before_index());
}

Task<bool> Extents::give(Places gifts) {
  co_await refresh();
  std::deque<std::pair<Word, Word>> swaps;  // What each CAS expects, and what it finds.
  Round round;
  for (auto& [member, table] : tables_) {
    Link* link = owner_.if_up(member);
    for (auto extent = static_cast<uint32_t>(table.first); link != nullptr && extent < table.entries.size();
         ++extent) {
      const ExtentEntry entry = table.entries[extent];
      if (!is_its_own(owner_.view(), entry)) continue;
      const bool is_gift = gifts.erase({member, extent}) != 0;
      const ShardId shard = is_gift ? owner_.view().slice().child() : owner_.shard();
      if (entry.shard() == shard) continue;
      table.set(extent, {shard, entry.use(), entry.salt(), is_gift});
      round.cas(*link, owner_.directory().extent_entry(extent), entry.word(), table.entries[extent].word(),
                swaps.emplace_back(entry.word(), Word{}).second);
    }
  }
  co_return (co_await round) && gifts.empty() &&
      std::ranges::all_of(swaps, [](const auto& swap) { return swap.first == swap.second; });
}

Task<bool> Extents::extend(Copy& copy, uint64_t extents) {
  sweep_due_ = true;
  return take(copy.member, {owner_.shard(), Use::kCopy, copy.salt}, extents - copy.extents.size(),
              copy.extents);
}

Task<bool> Extents::take_second_index(std::vector<Copy>& copies, uint64_t extents) {
  for (Copy& copy : copies) {
    if (!co_await extend(copy, extents)) co_return false;
  }
  second_index_ = copies;
  co_return true;
}

void Extents::release_second_index() {
  second_index_.clear();
  ask_for_sweep();
}

bool Extents::plentiful() const {
  const uint64_t enough = uint64_t{4} * shards_in_group(owner_.view());
  return !tables_.empty() &&
         std::ranges::all_of(free_extents(), [&](const auto& member) { return member.second >= enough; });
}

void Extents::release(const Segment& segment) {
  if (spares_.empty()) spares_until_ = owner_.env().now() + kSparesKept;
  for (const Column& column : segment.columns) {
    // A loan needs a plain entry.
    const auto table = tables_.find(column.member);
    if (table != tables_.end() && table->second.entries[column.extent].is_gift()) {
      ask_for_sweep();
    } else {
      spares_.emplace(column.member, column.extent);
    }
  }
  if (spares_.size() > 3 * segment.columns.size() || !plentiful()) ask_for_sweep();
}

Task<bool> Extents::take_block(Column& column) {
  if (const auto spare = spares_.find(column.member); spare != spares_.end()) {
    TESSERA_PROBE("extent reused");
    column.extent = spares_.extract(spare).mapped();
    co_return true;
  }
  std::vector<uint32_t> taken;
  if (!co_await take(column.member, {owner_.shard(), Use::kBlock, 0}, 1, taken)) co_return false;
  column.extent = taken.front();
  co_return true;
}

Extents::Places Extents::places_of_copies() const {
  Places places;
  for (const auto* copies :
       {&owner_.view().copies, &owner_.view().retired, &owner_.view().read_from, &second_index_}) {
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
  named.insert(held_.begin(), held_.end());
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
  Link* link = owner_.if_up(member);
  if (link == nullptr) co_return false;
  Table& table = tables_[member];
  std::vector<uint32_t> orphans;
  for (auto extent = static_cast<uint32_t>(table.first); extent < table.entries.size(); ++extent) {
    const ExtentEntry& entry = table.entries[extent];
    // A commit or a draft whose outcome is unknown may name a copy's extents.
    if (is_its_own(owner_.view(), entry) && !named.contains({member, extent}) &&
        (entry.use() == Use::kBlock ? blocks_too : owner_.certain() && !may_end_in_a_draft(owner_.view()))) {
      orphans.push_back(extent);
    }
  }
  // Clients may still own chunks in a dropped copy. The newer epoch here keeps them from using new ones.
  const auto first_of_copy = [&](uint32_t extent) {
    return table.entries[extent].use() == Use::kFirstOfCopy;
  };
  for (const uint32_t extent : orphans) {
    if (!first_of_copy(extent)) continue;
    const Copy dropped{.member = member, .salt = table.entries[extent].salt(), .extents = {extent}};
    ChunkTable chunks(owner_.geometry().most_log_units());
    if (!co_await read_words(owner_, dropped, CopyLayout::chunk_entry(0), chunks)) co_return false;
    // Nothing says how large its log was, but entries that were never laid out fail their checks.
    const auto is_intact = [](Word word) { return ChunkEntry(word).intact(); };
    while (chunks.size() > owner_.geometry().log_units() &&
           std::ranges::count_if(std::span(chunks).last(chunks.size() / 2), is_intact) <=
               std::ssize(chunks) / 64)
      chunks.resize(chunks.size() / 2);
    Round cuts;
    for (const Word word : chunks) {
      // A copy that was never laid out has no good entry at all.
      const ChunkEntry entry = ChunkEntry(word).corrected().value_or(ChunkEntry());
      if (entry.open() && !TESSERA_MUTANT(free_without_cut)) cuts.cut(*link, entry.connection());
    }
    if (!co_await cuts) co_return false;
  }
  Round round;
  std::vector<Word> expected(orphans.size());
  std::vector<Word> found(orphans.size());
  for (size_t i = 0; i < orphans.size(); ++i) {
    const ExtentEntry entry = table.entries[orphans[i]];
    if (!TESSERA_MUTANT(free_loan_without_cut)) cut_helper(round, *link, LoanState::of(entry));
    expected[i] = entry.word();
    round.cas(*link, owner_.directory().extent_entry(orphans[i]), expected[i], {}, found[i]);
    table.set(orphans[i], {});
  }
  // A helper may have changed an entry meanwhile.
  co_return (co_await round) && found == expected;
}

bool Extents::has_room_for_a_copy(uint32_t member) const {
  return !tables_.contains(member) || tables_.at(member).free >= owner_.layout().extents();
}

std::optional<uint32_t> Extents::site_of_a_lone_copy() const {
  if (group_of(owner_.view()).missing == 0 || TESSERA_MUTANT(nobody_makes_way)) return std::nullopt;
  std::map<ShardId, Counts> for_copies;
  for (const auto& [member, table] : tables_) {
    for (const ExtentEntry& entry : table.handed_out()) {
      if (!entry.free() && !is_block(entry) && !is_its_own(owner_.view(), entry))
        ++for_copies[entry.shard()][member];
    }
  }
  for (const auto& [shard, counts] : for_copies) {
    const auto [site, extents] = *counts.begin();
    const auto has_room = [&](const auto& table) {
      return table.first != site && table.second.free >= extents;
    };
    if (counts.size() == 1 && is_eligible(owner_.view(), site) && std::ranges::none_of(tables_, has_room))
      return site;
  }
  return std::nullopt;
}

Task<bool> Extents::has_room_for_copies(std::vector<uint32_t> members, size_t count) {
  const auto enough = [&] {
    const auto has_room = [&](uint32_t member) { return has_room_for_a_copy(member); };
    return std::cmp_greater_equal(std::ranges::count_if(members, has_room), count);
  };
  if (enough() || owner_.env().now() < next_look_for_room_) co_return enough();
  next_look_for_room_ = owner_.env().now() + kBetweenLooksForRoom;
  // The servers' view may be all that outlasts etcd, so it must not name what is freed.
  if (co_await owner_.publish()) co_await sweep_copies();
  if (!enough()) owner_.complain("no server has room for another copy of its index and log");
  co_return enough();
}

}  // namespace tessera
