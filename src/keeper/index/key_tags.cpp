#include "keeper/index/key_tags.h"

#include <numeric>

#include "keeper/repair/slot_repair.h"

namespace tessera {
namespace {

constexpr uint64_t kLongestUsualKey = 64;

class TagReader {
 public:
  TagReader(ShardOwner& owner, SegmentTable& segments, std::span<const SlotAt> slots)
      : owner_(owner), segments_(segments), slots_(slots), tags_(slots.size()), missing_(slots.size()) {
    std::iota(missing_.begin(), missing_.end(), 0);
  }

  Task<KeyTags> run(uint64_t& usual_key_bytes) {
    co_await read_starts(usual_key_bytes != 0 ? usual_key_bytes : kLongestUsualKey);
    co_await read_starts(kHiddenKeyBytes);
    usual_key_bytes = std::max(usual_key_bytes, longest_usual_);
    // One at a time, because records may be large. Only damage, or a record that has just moved, gets here.
    for (const size_t i : missing_) {
      const std::optional<Segment> segment = segment_of(slots_[i].slot);
      std::string bytes;
      if (owner_.disturbed()) break;
      if (segment && co_await salvage(owner_, *segment, slots_[i], bytes)) identify(i, bytes);
    }
    co_return std::move(tags_);
  }

 private:
  const Segment* find_segment(Slot slot) const {
    if (in_log(owner_.geometry(), slot.address())) return nullptr;
    const SegmentState* state = segments_.find(segment_place(owner_.geometry(), slot.address()).id);
    return state != nullptr ? &state->segment : nullptr;
  }
  // A copy, because cleaning may erase the segment while it is being read.
  std::optional<Segment> segment_of(Slot slot) const {
    const Segment* segment = find_segment(slot);
    return segment != nullptr ? std::optional(*segment) : std::nullopt;
  }

  Task<> read_starts(uint64_t key_bytes) {
    const Geometry& geometry = owner_.geometry();
    const uint64_t stride = kRecordHeaderBytes + key_bytes;
    std::string starts(missing_.size() * stride, 0);
    Round round;
    TaskGroup decodings(owner_.env());
    for (size_t n = 0; n < missing_.size(); ++n) {
      const Slot slot = slots_[missing_[n]].slot;
      const MutableBytes into(&starts[n * stride], std::min(stride, slot.length()));
      if (in_log(geometry, slot.address())) {
        read_range(round, owner_, owner_.home(), owner_.layout().log(slot.address()),
                   into.first(std::min(into.size(), owner_.layout().log_bytes_from(slot.address()))));
      } else if (const Segment* segment = find_segment(slot)) {
        const uint64_t offset = segment_place(geometry, slot.address()).offset;
        if (!owner_.reader().start(round, *segment, offset, into))
          decodings.spawn(decode(*segment, offset, into));
      }
    }
    // Whatever failed to arrive does not pass for a record.
    co_await round;
    co_await decodings.join();
    for (size_t n = 0; n < missing_.size(); ++n)
      identify(missing_[n], Bytes(starts).substr(n * stride, stride));
    std::erase_if(missing_, [&](size_t i) { return tags_[i].has_value(); });
  }

  Task<> decode(Segment segment, uint64_t offset, MutableBytes into) {
    co_await owner_.reader().read(segment, offset, into);
  }

  void identify(size_t i, Bytes start) {
    const auto hash =
        RecordCodec::key_hash_of(start, slots_[i], owner_.layout().index(), owner_.geometry().hash_seed);
    if (!hash) return;
    tags_[i] = {owner_.layout().index().position_of(*hash), hash->tag(), hash->identity()};
    if (const uint64_t length = RecordCodec::peek_key(start).size(); length <= kLongestUsualKey)
      longest_usual_ = std::max(longest_usual_, length);
  }

  ShardOwner& owner_;
  SegmentTable& segments_;
  std::span<const SlotAt> slots_;
  KeyTags tags_;
  std::vector<size_t> missing_;
  uint64_t longest_usual_ = 0;
};

}  // namespace

Task<KeyTags> read_key_tags(ShardOwner& owner, SegmentTable& segments, std::span<const SlotAt> slots,
                            uint64_t& usual_key_bytes) {
  TagReader reader(owner, segments, slots);
  co_return co_await reader.run(usual_key_bytes);
}

}  // namespace tessera
