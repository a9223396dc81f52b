// The steps that gets, writes and scans share: reading slots and buckets, fetching records, and waiting
// out trouble.
#pragma once

#include "store/cluster.h"
#include "store/job.h"

namespace tessera {

constexpr Cause kDamagedIndex{TESSERA_UNAVAILABLE,
                              "the key's part of the index is damaged; a keeper is repairing it"};

// All the slots in which a key may be.
class Buckets : public Pooled {
 public:
  // Not defaulted, which would clear the room for the slots.
  Buckets() {}  // NOLINT(modernize-use-equals-default)
  void read(Round& round, Link& home, const Route& route, KeyHash hash);

  size_t size() const { return words_.size(); }
  Sighting operator[](size_t i) const {
    return {static_cast<uint32_t>(starts_[i / kBucketSlots] + (i % kBucketSlots)), Slot(words_[i] ^ mask_)};
  }
  // If not, a key that seems absent may not be.
  bool intact() const;
  // Why they are not.
  Cause damage() const;
  // An unclaimed empty slot in the oldest level that has one, in its emptier bucket.
  std::optional<Sighting> free_slot(KeyHash hash) const;

 private:
  Word mask_;
  boost::container::small_vector<uint32_t, 4> starts_;
  boost::container::small_vector<Word, size_t{2} * kBucketSlots> words_;
};

inline bool may_hold(Slot slot, KeyHash hash) {
  return slot.full() && slot.fingerprint() == hash.fingerprint();
}

inline bool is_expired(const Record& record, Env& env) {
  return record.expires_at_ms != 0 && record.expired(env.wall_ms());
}

inline RecordCodec::Place place_of(const Geometry& geometry, Slot slot) {
  return in_log(geometry, slot.address()) ? RecordCodec::Place::kLog : RecordCodec::Place::kStripe;
}

// Whether `bytes`, which lie in `buffer`, start with the whole record of the sighted version.
bool accept_record(const Shard& shard, Sighting seen, const Buffer& buffer, Bytes bytes,
                   RecordCodec::Place place, Fetched& fetched);

// Where one READ finds all of a slot's record. It has no link if there is no such place, or none within
// reach.
struct Spot {
  Link* link = nullptr;
  uint64_t address = 0;
  uint32_t length = 0;
};
Spot spot_of_whole(Shard& shard, const Route& route, Slot slot);

// A READ of the record that a slot points at, sent beside other verbs.
class RecordRead {
 public:
  // False, with nothing sent, unless the bytes can be read directly. `limit` reads only the start.
  bool start(Round& round, Shard& shard, const Route& route, Slot slot, uint64_t limit = ~uint64_t{0});
  // The record, if what came back is all of it, at the sighted version.
  bool finish(const Shard& shard, Sighting seen, Fetched& fetched);
  Bytes bytes() const { return bytes_ ? bytes_.bytes() : Bytes(); }
  const Buffer& buffer() const { return bytes_; }

 private:
  Buffer bytes_;
  Slot slot_;  // Whose address was read.
  RecordCodec::Place place_ = RecordCodec::Place::kLog;
};

enum class Fetch : uint8_t {
  kFound,
  kChanged,  // The slot has moved on, so look again.
  kTrouble,  // See Job::delay.
};

// Gets the sighted record by whatever means remain: a fresh segment entry, parity, or a standby's log.
Task<Fetch> fetch(Shard& shard, std::shared_ptr<Route> route, Job& job, Sighting seen, Fetched& fetched);

// Waits for a new view, or a little. False if the job should give up, with Job::delay as the cause.
Task<bool> ride_out(Shard& shard, const Route* tried, Job& job);

}  // namespace tessera
