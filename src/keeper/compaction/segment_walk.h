// Reads a segment's records, a part at a time, and repairs from parity any that fail their checksum. It
// passes over those that are beyond repair.
#pragma once

#include "keeper/compaction/stripe_writer.h"

namespace tessera {

class SegmentWalk {
 public:
  // kDamaged is like kRead, but some bytes were passed over. After kUnreadable the walk is where it was.
  enum class Result : uint8_t { kRead, kUnreadable, kDamaged };

  SegmentWalk(ShardOwner& owner, SegmentTable& segments, uint64_t part_bytes = 4 * kMiB)
      : owner_(owner), segments_(segments), part_bytes_(part_bytes) {}

  void begin(uint32_t id);
  // Unless it hurries, it takes what the links have to spare, and smaller parts where that is little.
  void set_hurry(bool hurries) { hurries_ = hurries; }
  void set_part_bytes(uint64_t bytes) { part_bytes_ = bytes; }
  void end() { id_.reset(); }
  // The segment that is being walked, if it still exists.
  SegmentState* current() const { return id_ ? segments_.find_as_of(begun_at_, *id_) : nullptr; }
  bool finished(const SegmentState& state) const { return next_ >= state.filled_bytes(owner_.geometry()); }

  // Reads on into `scratch`, writes its repairs to the servers, and keeps the segment's mark of damage up to
  // date. Nothing may erase the segment meanwhile. A hand reads the parts that need no repair, and only
  // `records` then tell of them. The same goes for the parts in which it passes over `deaths`, which must be
  // in order.
  Task<Result> read_more(SegmentState& state, Scratch& scratch, std::vector<Candidate>& records,
                         Hand* hand = nullptr, std::span<const Death> deaths = {});
  // The same for a segment that may be erased meanwhile. It repairs only the bytes in `scratch`.
  Task<Result> look_at_more(const Segment& segment, Scratch& scratch);

  // The stripes that the last read has come to the end of, and where they start in the segment.
  MutableBytes passed_stripes(const Segment& segment) const;
  uint64_t passed_from() const { return start_; }
  // Whether every byte of such a stripe has passed a check.
  bool is_sound(uint64_t stripe) const { return !unsound_.contains(stripe); }
  bool has_passed_over() const { return !unsound_.empty(); }
  bool has_repaired() const { return repaired_; }
  bool has_met_damage() const { return repaired_ || !unsound_.empty(); }

 private:
  // A record, or the padding of a stripe. Either ends in zeros that no checksum covers. They take part in the
  // parity, and so in whatever is decoded from that, and so they too must be right.
  struct Item {
    uint64_t checked = 0;
    uint64_t size = 0;
  };

  Task<Result> advance(Segment segment, Scratch& scratch, std::vector<Candidate>& records, bool writes);
  Task<bool> read_unharmed(ShardOwner& on, Segment segment, Scratch& scratch, std::vector<Candidate>& records,
                           uint64_t& next);
  Task<bool> read_past_deaths(ShardOwner& on, Segment segment, std::span<const Death> deaths,
                              Scratch& scratch, std::vector<Candidate>& records);
  uint64_t usual_reach(ShardOwner& on) const;
  Task<bool> read_part(const Segment& segment, Scratch& scratch);
  Bytes rest_from(uint64_t offset) const { return bytes_in(part_).substr(offset - start_); }
  bool is_padding(Bytes rest, uint64_t offset) const;
  // What `rest` starts with, which lies at `offset`. Its size is 0 if nothing there passes a check.
  Item parse(const Segment& segment, Bytes rest, uint64_t offset) const;
  // The size of the item at `next_`, or 0 unless all of it is right.
  uint64_t measure(const Segment& segment) const;
  // The size that the header at the start of `rest` claims, if it passes its own check.
  std::optional<uint64_t> claimed_size(Bytes rest) const;
  bool may_end_past_part() const;
  bool seems_to_start_record() const;
  Task<std::string> recover(const Segment& segment);
  Task<bool> mend(const Segment& segment, Bytes good, bool writes);

  ShardOwner& owner_;
  SegmentTable& segments_;
  uint64_t part_bytes_;
  bool hurries_ = false;
  std::optional<uint32_t> id_;
  Time begun_at_;
  uint64_t next_ = 0;
  // If repairs have ended a read early, the next ones read only twice as far as the last one got.
  uint64_t short_reach_ = 0;
  bool searching_ = false;  // For the next record, behind damage.
  std::string checked_;     // What lies before `next_` in its stripe.
  uint64_t start_ = 0;
  MutableBytes part_;
  std::set<uint64_t> unsound_;
  bool repaired_ = false;
};

}  // namespace tessera
