// Takes and frees a shard's extents, by CAS on each server's extent table, and works out how many it may
// have.
#pragma once

#include "upkeep/segment_table.h"

namespace tessera {

class Extents {
 public:
  explicit Extents(Tenure& tenure) : tenure_(tenure) {}

  // Reads the tables of the members that are up. Other shards change them too, so they are soon stale.
  Task<> refresh();
  std::map<uint32_t, uint64_t> free_extents() const;
  uint64_t extents_of(uint32_t member) const;

  // Whatever is taken and then not put in a view or a segment is freed by a sweep.
  Task<std::optional<Copy>> new_copy(uint32_t member, uint64_t extents);
  Task<bool> extend(Copy& copy, uint64_t extents);
  Task<bool> take_block(Column& column);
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
  bool sweep_due() const { return sweep_due_ || (!spares_.empty() && tenure_.env().now() >= spares_until_); }
  void ask_for_sweep() { sweep_due_ = true; }
  bool has_extents_on(uint32_t member) const;

  // The setting, or more if the indexes would otherwise take over a third of their servers' memory.
  uint32_t homes(const View& view) const;
  // How many segments the shard may have, so that cleaning and folding never lack room, even after the loss
  // of one server. While more are out, as many as there is room for.
  // Nothing, if a server that is up was out of reach: its room is then unknown, not zero.
  std::optional<uint64_t> quota(SegmentTable& segments) const;
  uint32_t missing_servers() const;
  // Whether a server could take a new copy, should one be lost.
  bool has_room_for_copy() const;

 private:
  struct Table {
    uint64_t first = 0;
    std::vector<ExtentEntry> entries;

    uint64_t count(auto matches) const {
      return std::count_if(entries.begin() + static_cast<ptrdiff_t>(first), entries.end(), matches);
    }
  };

  void repair(Link& link, Table& table);
  Task<bool> take(uint32_t member, ExtentEntry entry, uint64_t count, std::vector<uint32_t>& taken);
  using Places = std::set<std::pair<uint32_t, uint32_t>>;  // Members and extents.
  Places places_of_copies() const;
  Task<bool> sweep_member(uint32_t member, const Places& named, bool blocks_too);

  Tenure& tenure_;
  std::map<uint32_t, Table> tables_;
  std::multimap<uint32_t, uint32_t> spares_;  // By member.
  Time spares_until_;
  bool sweep_due_ = true;
};

}  // namespace tessera
