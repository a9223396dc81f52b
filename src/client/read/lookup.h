// The steps that gets, writes and scans share: reading slots and buckets, fetching records, and waiting
// out trouble.
#pragma once

#include "base/check.h"
#include "client/job.h"
#include "client/routing/cluster.h"

namespace tessera {

constexpr Cause kDamagedIndex{TESSERA_UNAVAILABLE,
                              "the key's part of the index is damaged; a keeper is repairing it"};

// Calls the keeper about a damaged slot, or else about a lost one, and returns why the request must wait.
Cause report_slot(Shard& shard, const Route& route, std::optional<SlotIndex> damaged);

using BucketStarts = std::array<SlotIndex, kKeyBuckets>;
using BucketBytes = std::array<const char*, kKeyBuckets>;

// The anchors of a key's buckets. Before the key counts as absent, they or the records must vouch for every
// slot there.
class BucketAnchors {
 public:
  void read(Round& round, Link& home, const Route& route, KeyHash hash);
  // The same from READs that have been answered.
  void assign(const BucketStarts& starts, const BucketBytes& read);
  bool vouch_for(SlotAt seen) const;
  // Damage that passes a slot's check can make it look like a lost one. A keeper repairs that.
  bool only_seems_lost(SlotAt seen, uint32_t fingerprint) const;

 private:
  BucketStarts starts_;
  std::array<Anchor, kPlaces> anchors_;
};

inline bool may_hold(Slot slot, KeyHash hash) {
  return slot.full() && slot.fingerprint() == hash.fingerprint() && !slot.lost();
}

// The slots of a bucket that show the fingerprint, as bits. A branch for each slot would often be
// mispredicted.
inline uint32_t places_of_fingerprint(const char* bucket, Word mask, uint32_t fingerprint) {
  uint32_t places = 0;
  for (uint32_t i = 0; i < kBucketSlots; ++i)
    places |= uint32_t{Slot(load<Word>(bucket + (i * kWordBytes)) ^ mask).fingerprint() == fingerprint} << i;
  return places;
}

constexpr uint32_t kBucketBytes = kBucketSlots * kWordBytes;

// The first slot that may hold the key, in the bytes of the bucket at `start`.
[[gnu::always_inline]] inline std::optional<SlotAt> first_candidate(const Route& route, SlotIndex start,
                                                                    const char* bucket, KeyHash hash) {
  for (uint32_t places = places_of_fingerprint(bucket, route.home().mask, hash.fingerprint()); places != 0;
       places &= places - 1) {
    const uint32_t place = std::countr_zero(places);
    const Slot slot = route.loaded(load<Word>(bucket + (place * kWordBytes)));
    if (may_hold(slot, hash)) return SlotAt{start + place, slot};
  }
  return std::nullopt;
}

// Whether the slot is damaged, or may have held a key with this fingerprint whose record is lost.
inline bool casts_doubt(Slot slot, uint32_t fingerprint) {
  return !slot.tells_key() || (slot.lost() && slot.has_lost(fingerprint));
}

inline RecordCodec::Place place_of(const Geometry& geometry, Slot slot) {
  return in_log(geometry, slot.address()) ? RecordCodec::Place::kLog : RecordCodec::Place::kStripe;
}

inline uint64_t readable_length(const Geometry& geometry, const Route& route, Slot slot) {
  if (in_log(geometry, slot.address()))
    return std::min(slot.length(), route.layout.log_bytes_from(slot.address()));
  return std::min(slot.length(), geometry.segment_bytes() - segment_place(geometry, slot.address()).offset);
}

// The whole record of the sighted version, if the bytes start with that.
inline std::optional<Record> sighted_record(const Shard& shard, SlotAt seen, Bytes bytes,
                                            RecordCodec::Place place) {
  std::optional<Record> record = shard.codec().decode(bytes, place);
  if (record &&
      (record->tombstone || (record->version != seen.slot.version() && !TESSERA_MUTANT(no_version_check))))
    record.reset();
  return record;
}

// Where one READ finds a record. It has no link if there is no such place, or none within reach.
struct Spot {
  Link* link = nullptr;
  RegionOffset address{};
};

// It is good for one step.
class RecordFinder {
 public:
  RecordFinder(Shard& shard, const Route& route);
  // Of the first `length` bytes of the slot's record.
  Spot find(Slot slot, uint64_t length) const;

 private:
  Shard& shard_;
  const Route& route_;
  const Replica& log_;  // From which it reads the log.
};

// A READ of the record that a slot points at, sent beside other verbs. It must not move until that has ended.
class RecordRead {
 public:
  // False, with nothing sent, unless the bytes can be read directly. `limit` reads only the start.
  bool start(Round& round, Shard& shard, const Route& route, Slot slot, uint64_t limit = ~uint64_t{0});
  // The same, but bytes that one READ finds stay where they arrive. See Slice.
  bool start_in_place(Round& round, Shard& shard, const Route& route, Slot slot,
                      uint64_t limit = ~uint64_t{0});
  bool started() const { return length_ != 0; }
  // The record, if what came back is all of it, at the sighted version.
  std::optional<Record> record(const Shard& shard, SlotAt seen) const;
  bool finish(const Shard& shard, SlotAt seen, Fetched& fetched) const;
  Bytes bytes() const { return bytes_.data != nullptr ? Bytes(bytes_.data, length_) : Bytes(); }
  const Buffer& buffer() const { return bytes_.owner; }

 private:
  void aim(const Geometry& geometry, const Route& route, Slot slot, uint64_t limit);

  Slice bytes_;
  uint64_t version_ : 56 = 0;  // Of the slot whose address was read.
  RecordCodec::Place place_ : 8 = RecordCodec::Place::kLog;
  uint32_t length_ = 0;
};

enum class Fetch : uint8_t {
  kFound,
  kChanged,  // The slot has moved on, so look again.
  kTrouble,  // A server did not answer, or the epoch has ended.
  kLost,     // Too few of its servers are left, or it is damaged. Job::delay has the words for the user.
};

// Gets the sighted record by whatever means remain: a fresh segment entry, parity, or a standby's log.
Task<Fetch> fetch(Shard& shard, std::shared_ptr<Route> route, Job& job, SlotAt seen, Fetched& fetched);

// Whether the records of slots that lie far from their anchors show them to be sound, as kFound.
Task<Fetch> check_strays(Shard& shard, std::shared_ptr<Route> route, Job& job, std::vector<SlotAt> strays);

}  // namespace tessera
