// Takes and frees a shard's extents, by CAS on each server's extent table.
#pragma once

#include "format/report.h"
#include "keeper/space/placement.h"
#include "keeper/space/segment_table.h"

namespace tessera {

class Extents {
 public:
  using Counts = std::map<uint32_t, uint64_t>;             // By member.
  using Places = std::set<std::pair<uint32_t, uint32_t>>;  // Members and extents.

  explicit Extents(ShardOwner& owner) : owner_(owner) {}

  // Reads the tables of the members that are up. Other shards change them too, so they are soon stale.
  Task<> refresh();
  // From now on blocks leave so many extents of each member to copies, whether or not those exist yet.
  void keep_free(const Counts& for_copies) { kept_ = for_copies; }
  // How many more blocks each member may take,
  Counts free_extents() const { return free_extents_beside(kept_); }
  // and how many must leave one to make way for copies.
  uint64_t excess_blocks(uint32_t member) const;
  bool crowds_copies() const { return would_crowd(kept_); }
  // The same, if other room were kept.
  Counts free_extents_beside(const Counts& for_copies) const;
  bool would_crowd(const Counts& for_copies) const;
  // Of the present view. In a wide group they take milliseconds to work out.
  const Roles& roles() const;
  // The shards that have extents on the eligible members.
  std::set<ShardId> shards_present() const;
  // How many other shards have a copy there.
  size_t neighbours_on(uint32_t member) const;
  uint64_t extents_of(uint32_t member) const;
  // The extents of the largest copy that any shard has on a member.
  uint64_t largest_copy() const;
  // Of the other shards that have a copy in the group. A new copy counts from its second reading.
  std::map<ShardId, Footprint> footprints() const;

  // Whatever is taken and then not put in a view or a segment is freed by a sweep.
  Task<std::optional<Copy>> new_copy(uint32_t member, uint64_t extents);
  // Adds extents to the copy until it has so many.
  Task<bool> extend(Copy& copy, uint64_t extents);
  // The same for each of these. Sweeps spare them until they are released.
  Task<bool> take_second_index(std::vector<Copy>& copies, uint64_t extents);
  void release_second_index();
  // Replaces a copy's extents by new ones, enough for its tables and its log.
  Task<bool> take_head(Copy& copy);
  // Makes just these of the shard's extents gifts to its next child.
  Task<bool> give(Places gifts);
  Task<bool> take_block(Column& column);
  // A sweep spares a block from hold() to let_go(), although no segment names it.
  void hold(Column column) { held_.emplace(column.member, column.extent); }
  void let_go(Column column) { held_.erase({column.member, column.extent}); }
  // Whether every server has so many free that stale tables will do, and no shard misses a few.
  bool plentiful() const;
  // Of a segment that no copy's table names. They count as free, and are the next to be taken: freeing and
  // taking would cost four messages to each server.
  void release(const Segment& segment);

  // Frees every extent of this shard that neither the view nor the table names. Both must be in force.
  Task<bool> sweep(SegmentTable& segments);
  // Frees only the copies that the view does not name, and leaves the tables fresh. A shard that is not
  // serving never sweeps, and each failover that is interrupted leaves some.
  Task<> sweep_copies();
  bool sweep_due() const { return sweep_due_ || (!spares_.empty() && owner_.env().now() >= spares_until_); }
  void ask_for_sweep() { sweep_due_ = true; }
  bool has_extents_on(uint32_t member) const;

  // A member whose table is unread counts as able.
  bool has_room_for_a_copy(uint32_t member) const;
  // If another shard has only one copy left, and no other member has room for a second: the member with that
  // copy. This shard can make room by moving a standby there.
  std::optional<uint32_t> site_of_a_lone_copy() const;
  // Whether so many of these members could each take a new copy.
  Task<bool> has_room_for_copies(std::vector<uint32_t> members, size_t count);

 private:
  struct Table {
    uint64_t first = 0;
    std::vector<ExtentEntry> entries;
    std::map<ShardId, Footprint> footprints;

    uint64_t free = 0;
    uint64_t blocks = 0;  // Of all shards.

    std::span<const ExtentEntry> handed_out() const { return std::span(entries).subspan(first); }
    void set(uint32_t extent, ExtentEntry entry);
  };

  // The other shards that have a copy there.
  std::set<ShardId> neighbours_in(const Table& table) const;
  Task<bool> read_table(uint32_t member);
  // The blocks that a member has, less those that it may have.
  int64_t over_its_share(uint32_t member, const Table& table, const Counts& for_copies) const;
  void repair(Link& link, Table& table);
  Task<bool> take(uint32_t member, ExtentEntry entry, uint64_t count, std::vector<uint32_t>& taken);
  Places places_of_copies() const;
  Task<bool> sweep_member(uint32_t member, const Places& named, bool blocks_too);

  ShardOwner& owner_;
  std::map<uint32_t, Table> tables_;
  mutable std::optional<std::pair<uint64_t, Roles>> roles_;  // With the revision of their view.
  Counts kept_;
  Time next_look_for_room_;
  std::multimap<uint32_t, uint32_t> spares_;  // By member.
  Places held_;
  std::vector<Copy> second_index_;
  Time spares_until_;
  bool sweep_due_ = true;
};

}  // namespace tessera
