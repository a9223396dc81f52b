#include "upkeep/slot_repair.h"

#include "base/check.h"

namespace tessera {
namespace {

// Whether the slot is exactly what the record that it points at would publish.
Task<bool> matches_its_record(Tenure& tenure, SegmentTable& segments, const Copy& copy, Sighting seen) {
  const Geometry& geometry = tenure.geometry();
  const uint64_t address = seen.slot.address();
  std::string bytes;
  if (in_log(geometry, address)) {
    bytes.resize(std::min(seen.slot.length(), geometry.log_bytes - address));
    Round round;
    read_range(round, tenure, copy, tenure.layout().log(address), bytes);
    if (!co_await round) co_return false;
  } else {
    const SegmentState* state = segments.find(segment_place(geometry, address).id);
    if (state == nullptr || !co_await salvage(tenure, state->segment, seen, bytes)) co_return false;
  }
  const auto record = tenure.codec().decode(
      bytes, in_log(geometry, address) ? RecordCodec::Place::kLog : RecordCodec::Place::kStripe);
  co_return record && record->slot == seen.index &&
      record->to_slot(KeyHash(record->key, geometry.hash_seed).fingerprint(), address) == seen.slot;
}

}  // namespace

Task<bool> salvage(Tenure& tenure, const Segment& segment, Sighting seen, std::string& bytes) {
  const uint64_t offset = segment_place(tenure.geometry(), seen.slot.address()).offset;
  bytes.resize(
      std::min(round_up(seen.slot.length(), kRecordAlignment), tenure.geometry().segment_bytes() - offset));
  std::vector<uint32_t> tries = segment.suspects();
  tries.insert(tries.begin(), 0);
  for (const uint32_t without : tries) {
    if (!co_await tenure.reader().read(segment, offset, bytes, without)) continue;
    const auto record = tenure.codec().decode(bytes, RecordCodec::Place::kStripe);
    if (!record || record->slot != seen.index || record->version != seen.slot.version()) continue;
    bytes.resize(record->stored_size());
    co_return true;
  }
  co_return false;
}

Task<bool> repair_slot(Tenure& tenure, SegmentTable& segments, const Copy& copy, Sighting& seen,
                       uint64_t logged) {
  ++tenure.report().repairs;
  if (co_await borrow_slot(tenure, copy, seen)) co_return true;
  const uint64_t first_version = tenure.view().first_version;
  std::optional<uint64_t> emptied_at;  // At the latest.
  for (const Slot guess : seen.slot.neighbours()) {
    const bool fits = guess.full() ? co_await matches_its_record(tenure, segments, copy, {seen.index, guess})
                                   : guess == Slot::unused(first_version);
    if (fits) {
      TESSERA_PROBE("slot worked out from its check");
      seen.slot = guess;
      co_return true;
    }
    if (guess.plainly_empty() && guess.version() - first_version < 16 * kVersionJump)
      emptied_at = std::max(emptied_at.value_or(0), guess.version());
  }
  // A read that failed for a passing reason must not cost a key.
  if (tenure.disturbed()) co_return false;
  const uint64_t above = std::max(emptied_at.value_or(first_version + kVersionJump), logged) + kMaxClaims + 2;
  // Without the version, nothing says whether a logged record came before the delete or after it.
  seen.slot = emptied_at && logged == 0 ? Slot::unused(above) : Slot::of_lost(above, std::nullopt, 0);
  if (seen.slot.lost()) tenure.log(Severity::kError, "a slot is damaged on every copy, and its key is lost");
  co_return true;
}

}  // namespace tessera
