// The three steps by which every write takes effect, on one slot:
//
//   1. Claim.    A CAS on the home raises the slot's claims, which grants a number that no other record has.
//   2. Log.      The record goes to every standby, with a READ of the epoch behind it. It is also queued for
//                the home, where it arrives ahead of the next step.
//   3. Publish.  A CAS on the home points the slot at the record. The write has then committed.
//
// Nothing here decides who waits. write.h chooses the slot, the record and the moment.
#pragma once

#include <boost/container/small_vector.hpp>

#include "client/routing/cluster.h"
#include "client/write/latch.h"

namespace tessera {

// How an attempt to commit ended.
struct Publication {
  enum class End : uint8_t {
    kPublished,
    kBeaten,      // Someone else has claimed or written the slot.
    kNotSent,     // The record may be in a log, but no CAS for it was sent or succeeded.
    kRefused,     // The CAS was sent and changed nothing, and the connection has ended.
    kUnanswered,  // The CAS may have been applied, or may still be.
  };
  End end;
  SlotAt seen;                     // The slot afterwards, if it was published or beaten.
  CopySet reached = ~CopySet{0};   // These copies had not cut this client when the write began.
  CopySet may_hold = ~CopySet{0};  // The other copies say that they cut it before the append.
  bool met_fence = false;          // Every standby took the record, and one had been fenced by then.
  FrameEnd frame_end;
};

// The log step and the publish. The claim is in number.h.
class Commit {
 public:
  // Where it happens. The shard and the route stay the same until it has ended.
  struct Setting {
    Shard& shard;
    const Route& route;
    Round& round;  // For the verbs of its next step.
    Latch& latch;  // If it is held, the number is that of a deed. The first step() releases it.
  };
  struct Manner {
    // A number that this client has held may be long out of date. This reads the slot beside the log step.
    bool looks_first = false;
    bool leaves_deed = false;  // If the record and the index allow one.
  };

  // `base` is the word that granted the record's number, and the log must have room for the record.
  void log(Setting at, SlotAt base, const Record& record, KeyHash hash, Manner manner, Buffer draft = {});
  // Call it when the last round has ended, in whatever epoch. If it returns nothing, it has begun another.
  std::optional<Publication> step(Setting at, bool round_failed);

  // The frame that was logged last.
  const Buffer& frame() const { return frame_; }
  // If so, the number after the published one is not this client's.
  bool has_left_deed() const { return deed_ != Deed(); }

 private:
  // What one copy of the shard was sent, and what it showed behind that.
  struct Receipt {
    uint64_t first_verb = 0;
    Signs signs;
  };

  enum class Stage : uint8_t { kLog, kLogAndLook, kPublish };

  std::optional<Publication> after_log(Setting at, bool failed);
  std::optional<Publication> check_slot(Setting at);
  std::optional<Publication> publish(Setting at);
  std::optional<Publication> after_publish(Setting at, bool failed);
  Publication interrupted() const;
  void write_deed();

  // The chunk closes when its last holder lets go, so it is held until the publish has been answered.
  std::shared_ptr<Chunk> chunk_;
  Buffer frame_;
  RecordAddress address_{};  // Of the record, in the log.
  FrameEnd frame_end_;       // Other writes may append behind it, and their frames may reach no log.
  SlotAt base_;
  Slot published_;
  Word before_;
  Moment logged_at_;
  std::optional<RegionOffset> deed_at_;  // While `deed_` has yet to be written.
  Deed deed_;
  Stage stage_ = Stage::kLog;
  boost::container::small_vector<Receipt, 2> receipts_;  // The home's comes first.
};

}  // namespace tessera
