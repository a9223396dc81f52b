// A shard's segments, as its keeper knows them, and how much of each is still live.
#pragma once

#include <map>

#include "upkeep/copies.h"

namespace tessera {

struct SegmentState {
  Segment segment;
  Time born;
  bool open = false;          // Stripes are still being added.
  bool doomed = false;        // Its records are being moved out, so none may be added.
  bool searched_for = false;  // It was unreadable, and the indexes have been searched for it.
  bool damaged = false;       // A record in it is beyond repair, so it cannot be cleaned.
  // By the checkpoint. It guides cleaning, and nothing is ever freed on its word.
  uint64_t live_bytes = 0;
  std::map<int64_t, uint64_t> expiring;  // Bytes, by a time at which they will have expired.

  uint64_t filled_bytes(const Geometry& geometry) const {
    return segment.stripes * segment.stripe_bytes(geometry);
  }
  // What cleaning it would gain.
  uint64_t garbage_bytes(const Geometry& geometry) const {
    const uint64_t taken = open || segment.packed ? filled_bytes(geometry) : segment.capacity(geometry);
    return taken - std::min(taken, live_bytes);
  }
  void note_expiry(int64_t expires_at_ms, uint64_t bytes, int64_t wall_ms);
};

// The segment table of one copy. An entry with a damaged header is left out.
Task<std::optional<std::vector<Segment>>> read_segments(Link& link, const View& view, const Copy& copy);

class SegmentTable {
 public:
  explicit SegmentTable(Tenure& tenure) : tenure_(tenure) {}

  // Reads the table, the first time. The first copy is believed where they differ.
  Task<bool> load(std::vector<Copy> copies);
  // Writes all of it. Until that has succeeded, the copies may differ from each other and from this table.
  Task<bool> write_to(std::vector<Copy> copies);
  bool loaded() const { return !entry_in_use_.empty(); }
  bool in_sync() const { return in_sync_; }
  void doubt_copies() { in_sync_ = false; }

  // Null if the table is full. The copies learn of it, as of any change, from save().
  SegmentState* add(const Segment& columns);
  Task<bool> save(uint32_t id);
  Task<bool> save_home_last(uint32_t id);
  Task<bool> erase(uint32_t id);
  SegmentState* find(uint32_t id);
  // For an id that was noted at that time. It may have gone to another segment since.
  SegmentState* find_as_of(Time time, uint32_t id);
  std::map<uint32_t, SegmentState>& all() { return segments_; }
  // How many full-width segments would have as much room as they all.
  uint64_t weight() const;

  // Counts live bytes afresh, a part at each step. The standby that it reads reports what folding replaces.
  const Copy* counted_copy();
  bool counted() const { return counted_slots_ == kAllSlots; }
  Task<bool> count_more();
  void recount();
  void replace(uint32_t index, Slot before, Slot after);

 private:
  static constexpr uint64_t kAllSlots = ~uint64_t{0};
  void write_entry(Round& round, const Copy& copy, uint32_t id, const std::string& entry);
  void count(Slot slot, bool add);

  Tenure& tenure_;
  std::map<uint32_t, SegmentState> segments_;
  std::vector<bool> entry_in_use_;
  uint32_t next_id_ = 0;
  bool in_sync_ = false;
  uint64_t counted_salt_ = 0;
  uint64_t counted_slots_ = 0;
  uint64_t keys_ = 0;
  uint64_t lost_keys_ = 0;
  uint64_t live_bytes_ = 0;
};

}  // namespace tessera
