// The three steps of every write, on one slot: claim a number, log a record under it, and publish it.
#pragma once

#include "store/lookup.h"

namespace tessera {

// A CAS that raises a slot's claims, sent beside other verbs.
class Claim {
 public:
  Claim(const Route& route, Sighting seen, uint32_t fingerprint);

  void send(Round& round);
  // These count only if the home showed the epoch behind the CAS.
  bool granted() const { return before_ == route_.stored(seen_.slot); }
  Sighting claimed() const { return {seen_.index, claimed_}; }
  Sighting found() const { return {seen_.index, route_.loaded(before_)}; }

  // Only if no byte of a record has been sent under it.
  void release() const;

 private:
  const Route& route_;
  Sighting seen_;
  Slot claimed_;
  Word before_;
};

struct Publication {
  enum class End : uint8_t {
    kPublished,
    kBeaten,      // Someone else has claimed or written the slot.
    kNotSent,     // The record may be in a log, but no CAS for it was sent or succeeded.
    kRefused,     // The CAS was sent and changed nothing, and the connection has ended.
    kUnanswered,  // The CAS may have been applied, or may still be.
  };
  End end;
  Sighting seen;                   // The slot afterwards, if it was published or beaten.
  CopySet reached = ~CopySet{0};   // They had not cut this client when the write began.
  CopySet may_hold = ~CopySet{0};  // The others say that they cut it before the append.
};

// `base` is the word that granted the record's number, and the log must have room for `frame`. A number
// that was held, not claimed, may be long out of date: `look_first` then reads the slot beside the log step.
Task<Publication> log_and_publish(Shard& shard, std::shared_ptr<Route> route, Sighting base,
                                  const Record& record, Buffer frame, uint32_t fingerprint, bool look_first);

// Ends a stale claim on an empty slot. Its holder may have logged, so it is overtaken by a tombstone.
Task<> bury_claim(Shard& shard, std::shared_ptr<Route> route, Job& job, Sighting seen);

}  // namespace tessera
