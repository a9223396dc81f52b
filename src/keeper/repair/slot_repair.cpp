#include "keeper/repair/slot_repair.h"

#include "base/check.h"

namespace tessera {
namespace {

// Where a slot starts again, above every number that `version` can have granted. Each slot goes somewhere
// else, because no two may share their versions.
SlotVersion version_above(SlotVersion version, SlotIndex index) {
  const uint64_t above = version + kLargestStep + 1 + (mix(mix(version) + index) % (kVersionJump / 4));
  return SlotVersion{std::min<uint64_t>(above, kMaxVersion)};
}

}  // namespace

Task<bool> matches_its_record(ShardOwner& owner, SegmentTable& segments, const Copy& copy, SlotAt seen) {
  const Geometry& geometry = owner.geometry();
  const RecordAddress address = seen.slot.address();
  std::string bytes;
  if (seen.slot.lost()) co_return false;
  if (in_log(geometry, address)) {
    bytes.resize(std::min(seen.slot.length(), owner.layout().log_bytes_from(address)));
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
      record->to_slot(hash.fingerprint(), address) == seen.slot.with_claims(0);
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

Task<Standing> ask_its_record(ShardOwner& owner, SegmentTable& segments, SlotAt seen) {
  const auto in_reach = [&] {
    const std::optional<uint32_t> id = segment_of(owner.geometry(), seen.slot);
    const SegmentState* state = id ? segments.find(*id) : nullptr;
    const auto is_up = [&](const Column& column) { return owner.if_up(column.member) != nullptr; };
    return !owner.disturbed() && (state == nullptr || std::ranges::all_of(state->segment.columns, is_up));
  };
  const bool was_in_reach = in_reach();
  if (co_await matches_its_record(owner, segments, Copy(owner.home()), seen)) co_return Standing::kSound;
  co_return was_in_reach&& in_reach() ? Standing::kDamaged : Standing::kUnknown;
}

Task<std::optional<Slot>> work_out_slot(ShardOwner& owner, SegmentTable& segments, const Copy& copy,
                                        SlotAt damaged) {
  for (const Word word : byte_check_neighbours(damaged.slot.word())) {
    const Slot guess(word);
    if (!guess.intact()) continue;
    if (guess.full() ? co_await matches_its_record(owner, segments, copy, {damaged.index, guess})
                     : guess.plainly_empty())
      co_return guess;
  }
  co_return std::nullopt;
}

Task<bool> repair_slot(ShardOwner& owner, SegmentTable& segments, const Copy& copy, SlotAt& seen,
                       SlotVersion logged) {
  owner.count(&Report::repairs);
  if (Anchor theirs; co_await borrow_slot(owner, copy, seen, theirs)) co_return true;
  if (const std::optional<Slot> before = co_await work_out_slot(owner, segments, copy, seen)) {
    TESSERA_PROBE("slot worked out from its check");
    seen.slot = *before;
    co_return true;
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
