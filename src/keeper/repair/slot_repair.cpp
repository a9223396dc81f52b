#include "keeper/repair/slot_repair.h"

#include "base/check.h"

namespace tessera {

Task<bool> matches_its_record(ShardOwner& owner, SegmentTable& segments, const Copy& copy, SlotAt seen) {
  const Geometry& geometry = owner.geometry();
  const RecordAddress address = seen.slot.address();
  std::string bytes;
  if (seen.slot.lost()) co_return false;
  if (in_log(geometry, address)) {
    bytes.resize(std::min(seen.slot.length(), geometry.log_bytes - address));
    Round round;
    read_range(round, owner, copy, owner.layout().log(address), bytes);
    if (!co_await round) co_return false;
  } else {
    const SegmentState* state = segments.find(segment_place(geometry, address).id);
    if (state == nullptr) co_return false;
    const Segment segment = state->segment;  // A rebuild may change it meanwhile.
    if (!co_await salvage(owner, segment, seen, bytes)) co_return false;
  }
  const auto record = owner.codec().decode(
      bytes, in_log(geometry, address) ? RecordCodec::Place::kLog : RecordCodec::Place::kStripe);
  if (!record) co_return false;
  const KeyHash hash(record->key, geometry.hash_seed);
  co_return owner.layout().place_of(hash, seen.index) < kPlaces &&
      record->to_slot(hash.fingerprint(), address) == seen.slot;
}

Task<bool> salvage(ShardOwner& owner, const Segment& segment, SlotAt seen, std::string& bytes) {
  const uint64_t offset = segment_place(owner.geometry(), seen.slot.address()).offset;
  bytes.resize(
      std::min(round_up(seen.slot.length(), kRecordAlignment), owner.geometry().segment_bytes() - offset));
  std::optional<Record> record;
  const auto passes = [&] {
    record = owner.codec().decode(bytes, RecordCodec::Place::kStripe);
    return record && record->version == seen.slot.version();
  };
  if (!co_await owner.reader().read_around_damage(segment, offset, bytes, passes) || !record) co_return false;
  bytes.resize(record->stored_size());
  co_return true;
}

Task<bool> repair_slot(ShardOwner& owner, SegmentTable& segments, const Copy& copy, SlotAt& seen,
                       SlotVersion logged) {
  owner.count(&Report::repairs);
  if (co_await borrow_slot(owner, copy, seen)) co_return true;
  for (const Word word : byte_check_neighbours(seen.slot.word())) {
    const Slot guess(word);
    if (!guess.intact()) continue;
    if (guess.full() ? co_await matches_its_record(owner, segments, copy, {seen.index, guess})
                     : guess.plainly_empty()) {
      TESSERA_PROBE("slot worked out from its check");
      seen.slot = guess;
      co_return true;
    }
  }
  // A read that failed for a passing reason must not cost a key.
  if (owner.disturbed()) co_return false;
  // Without the version, nothing says whether a logged record came before the slot's own or after it.
  const SlotVersion highest = std::max(owner.view().restart_version + kVersionJump, logged);
  seen.slot = Slot::of_lost(version_above(highest, seen.index), std::nullopt, RecordAddress{0});
  owner.log(Severity::kError, "a slot is damaged on every copy, and its key is lost");
  co_return true;
}

}  // namespace tessera
