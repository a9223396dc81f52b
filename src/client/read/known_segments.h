// Where a shard's segments are, as far as one client has read its segment table. An entry may be stale, which
// a record's checks reveal.
#pragma once

#include <deque>

#include "client/routing/route.h"

namespace tessera {

class Shard;

// The bytes of one entry of the segment table.
using SegmentEntry = std::basic_string<char, std::char_traits<char>, pool::Allocator<char>>;

class KnownSegments {
 public:
  KnownSegments(Shard& shard, const Geometry& geometry) : shard_(shard), geometry_(geometry) {}

  // Null if this client has not seen that segment.
  const Segment* find(uint32_t id) const;
  void prefetch(Slot slot) const;
  void read_entry(Round& round, const Route& route, uint32_t id, SegmentEntry& entry) const;
  // Call it only if the home showed the epoch behind the READ.
  void remember(Bytes entry);
  // These two read entries in the background. A lost block may have been rebuilt. And ids are used in
  // order, so a busy client can know a segment before any slot points there.
  void refresh_if_degraded(uint32_t id);
  void read_ahead(Time now) {
    if (now >= read_ahead_at_) read_next_entries(now);
  }

 private:
  struct Known {
    Segment segment;
    Time refresh_at;
  };

  void read_next_entries(Time now);
  Task<> refresh(std::shared_ptr<Route> route, uint32_t first_id, uint32_t count);

  Shard& shard_;
  const Geometry& geometry_;
  PooledVector<Known*> known_;  // By entry.
  uint32_t newest_segment_ = 0;
  Time read_ahead_at_;
  Time sample_at_;  // When it next tells the keeper what it has to decode.
  std::deque<Known, pool::Allocator<Known>> segments_;
  Scope refreshes_;
};

}  // namespace tessera
