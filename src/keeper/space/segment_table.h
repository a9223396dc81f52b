// A shard's segments, as its keeper knows them, and how much of each is still live.
#pragma once

#include <map>

#include "format/census.h"
#include "keeper/async_mutex.h"
#include "keeper/copy_io.h"

namespace tessera {

// A record that a later version has replaced in the checkpoint. See compaction/live_records.h.
struct Death {
  uint32_t offset_units;  // In the segment, in units of kRecordAlignment.
  uint32_t length;        // See Slot::length().
  uint32_t version;       // Its low bits.

  uint64_t offset() const { return offset_units * kRecordAlignment; }
  friend auto operator<=>(const Death&, const Death&) = default;
};

struct SegmentState {
  Segment segment;
  Time born;
  bool open = false;          // Stripes are still being added.
  bool doomed = false;        // Its records are being moved out, so none may be added.
  bool is_victim = false;     // A Cleaner has it.
  bool given_up = false;      // The LossTaker is emptying it, and no other job may do so or free it.
  bool searched_for = false;  // It was unreadable, and the indexes have been searched for it.
  bool moving = false;        // Its blocks are being copied, so no stripe may be added.
  bool mended = false;        // A repair has been written to it since that copy began.
  // A rebuild has met damage that so many blocks could not repair, and no more have been up since.
  int64_t too_few_blocks = 0;
  // The StripeWriter that has added records to it and has yet to point their slots at them. They look dead.
  const void* writer = nullptr;
  // By the checkpoint. It guides cleaning, and nothing is ever freed on its word.
  uint64_t live_bytes = 0;
  std::map<int64_t, uint64_t> expiring;  // Bytes, by a time at which they will have expired.
  bool being_swept = false;              // Until that sweep ends, `expiring` is incomplete.
  uint64_t swept_bytes = 0;              // That had expired when sweeps took them out of `expiring`.
  uint64_t expired_bytes = 0;            // Those, and the ones still in it. Some may have died earlier.
  std::vector<Death> deaths;             // Some of those that this keeper has seen, in no order.
  uint64_t recounted_bytes = 0;          // The live bytes that a count under way has found so far.
  // Of the shard's keys, the share that was replaced in its time while no checkpoint could say where they
  // were.
  double unseen_share = 0;

  uint64_t filled_bytes(const Geometry& geometry) const {
    return segment.stripes * segment.stripe_bytes(geometry);
  }
  // No less than what is live and has not expired.
  uint64_t lasting_bytes(const Geometry& geometry) const {
    return std::min(live_bytes, filled_bytes(geometry) - std::min(filled_bytes(geometry), expired_bytes));
  }
  bool is_nearly_all(uint64_t bytes, const Geometry& geometry) const {
    return bytes > filled_bytes(geometry) / 10 * 9;
  }
  // What cleaning it would gain.
  uint64_t garbage_bytes(const Geometry& geometry) const {
    const uint64_t taken = open || segment.packed ? filled_bytes(geometry) : segment.capacity(geometry);
    return taken - std::min(taken, lasting_bytes(geometry));
  }
  // Of the lasting bytes, those that have died unseen if it has had its share.
  uint64_t unseen_bytes(const Geometry& geometry) const {
    return static_cast<uint64_t>(static_cast<double>(lasting_bytes(geometry)) * std::min(unseen_share, 1.0));
  }
  void note_expiry(int64_t expires_at_ms, uint64_t bytes, int64_t wall_ms);
  // Of `expiring`, what will have expired by then.
  uint64_t unswept_bytes(int64_t by_ms) const;
};

// The segment table of one copy. An entry with a damaged header is left out.
Task<std::optional<std::vector<Segment>>> read_segments(Link& link, const View& view, const Copy& copy);
// The same for some of its entries, in their order. It keeps in the list only those that are not blank.
Task<std::optional<std::vector<Segment>>> read_segments(Link& link, const View& view, const Copy& copy,
                                                        std::vector<uint32_t>& entries);
std::vector<uint32_t> all_segment_entries(const Geometry& geometry);

class SegmentTable {
 public:
  explicit SegmentTable(ShardOwner& owner) : owner_(owner), slot_lock_(owner.env()) {}

  // Reads the table, the first time. The first copy is believed where they differ.
  Task<bool> load(std::vector<Copy> copies);
  // Writes all of it. Until that has succeeded, the copies may differ from each other and from this table.
  Task<bool> write_to(std::vector<Copy> copies);
  bool loaded() const { return !entries_.empty(); }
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
  // The data columns of them all.
  uint64_t columns() const;

  // A job holds this from when it reads slots until it has written what follows from them.
  AsyncMutex& slot_lock() { return slot_lock_; }

  // The rest is in segment_count.cpp. Live bytes and keys are counted on one standby's checkpoint, and kept
  // up to date from the slots that are replaced there. Where that may have missed some, they are counted
  // afresh, a part at each step, and meanwhile the old figures serve as an estimate.
  const Copy* counted_copy();
  bool estimated() const { return estimated_; }
  bool counted() const { return counted_up_to_ == kEndOfIndex; }
  // Takes up the census that the last keeper has saved, the first time. The table must be loaded.
  Task<bool> resume_count();
  Time count_due();
  Task<bool> count_more();
  void recount();
  // The tables of these positions are about to be replaced.
  void note_rehash(uint32_t begin, uint32_t end);
  // Call these three in order around each change of the checkpoints. `before` is empty while no standby is
  // complete, and so there is no counted copy.
  void unseal_census();
  void replace(SlotIndex index, std::optional<Slot> before, Slot after);
  void save_census();
  // In place of the first and the last, for changes that may overlap.
  void begin_change();
  void end_change();
  // A change has overwritten or deleted so many. See SegmentState::unseen_share.
  void note_replaced_keys(uint64_t keys);

  // Gives the copies of one half of the shard an unsealed census, in proportion to that half's live bytes.
  void save_estimate_for(const View& half);
  const Census::Totals& totals() const { return totals_; }
  // The estimate may be too high by this much: these records replaced others that could not be counted off.
  uint64_t doubtful_bytes() const { return doubtful_bytes_; }
  // Fills in the figures about segments and keys.
  void describe(Report& report) const;

 private:
  std::string encode_entry(uint32_t id) const;
  void write_entry(Round& round, const Copy& copy, uint32_t id, const std::string& entry);
  void count(Slot slot, bool add, Census::Totals& totals, uint64_t SegmentState::* live_bytes);
  void note_death(Slot before, Slot after);
  Census census_of(const View& view) const;
  void write_census(const Copy& copy, uint64_t offset, Bytes bytes);

  ShardOwner& owner_;
  AsyncMutex slot_lock_;
  std::map<uint32_t, SegmentState> segments_;
  std::vector<std::optional<uint32_t>> entries_;  // The id that has each, until its erasure has ended.
  std::array<SegmentState*, 4096> found_{};       // A cache for find(), by the low bits of the id.
  uint32_t next_id_ = 0;
  bool in_sync_ = false;

  Census::Totals totals_;
  Census::Totals recounted_;
  uint64_t counted_salt_ = 0;
  IndexPoint counted_up_to_;
  uint64_t doubtful_bytes_ = 0;
  Epoch sealed_in_epoch_{};  // 0 while the saved census is not sealed.
  uint32_t changes_under_way_ = 0;
  bool resumed_ = false;
  bool estimated_ = false;
  Time next_count_;
};

}  // namespace tessera
