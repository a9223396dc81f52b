// The three steps by which every write takes effect, on one slot:
//
//   1. Claim.    A CAS on the home raises the slot's claims, which grants a number that no other record has.
//   2. Log.      The record goes to every standby, with a READ of the epoch behind it. It is also queued for
//                the home, where it arrives ahead of the next step.
//   3. Publish.  A CAS on the home points the slot at the record. The write has then committed.
//
// Nothing here decides who waits. A Write or a PutBatch chooses the slot, the record and the moment.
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

// The log step and the publish, for records of different slots that lie in one chunk. They share each READ of
// an epoch. The claim is in number.h.
//
// Call open(), log() for each record, and end_step(). Whenever the round has ended, in whatever epoch, call
// step() for each record that is left, and end_step() again.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a small vector never makes it longer.
class Commit {
 public:
  // Where it happens. The shard and the route stay the same until it has ended.
  struct Setting {
    Shard& shard;
    const Route& route;
    Round& round;  // For the verbs of its next step.
  };

  // One of the records. It must not move during a round.
  class Entry {
   public:
    const Buffer& frame() const { return frame_; }
    // If so, the number after the published one is not this client's.
    bool has_left_deed() const { return deed_ != Deed(); }

    Latch latch;  // If it is held, the number may be that of a deed. The first step() releases it.

   private:
    friend class Commit;

    Buffer frame_;
    uint64_t frame_end_ = 0;  // In the chunk. Other frames may follow it, and reach no log.
    SlotAt base_;
    Slot published_;
    Word before_;
    uint64_t cas_ = 0;                     // The place of the publish on the home's link.
    std::optional<RegionOffset> deed_at_;  // While `deed_` has yet to be written.
    Deed deed_;
  };

  // A number that this client has held may be long out of date. `looks_first` reads each slot beside the log
  // step.
  void open(Shard& shard, const Route& route, std::shared_ptr<Chunk> chunk, bool looks_first);
  bool is_in(const Chunk& chunk) const { return chunk_.get() == &chunk; }
  // `base` is the word that granted the record's number, and the chunk must have room for the record. It
  // leaves a deed only if the record and the index allow one.
  void log(Setting at, Entry& entry, SlotAt base, const Record& record, KeyHash hash, bool leaves_deed,
           Buffer draft = {});
  // If it returns nothing, the record goes on in the next round.
  std::optional<Publication> step(Setting at, Entry& entry, bool round_failed);
  // Reads the epochs behind the verbs of the records that go on.
  void end_step(Setting at);

 private:
  // What one copy of the shard was sent, and what it showed behind that.
  struct Receipt {
    uint64_t first_verb = 0;  // Of the first record.
    Signs signs;
  };

  enum class Stage : uint8_t { kNone, kLog, kLogAndLook, kPublish };

  std::optional<Publication> after_log(Setting at, Entry& entry, bool failed);
  bool standbys_show_epoch(Setting at, bool failed);
  Publication unsent(const Route& route, bool failed) const;
  std::optional<Publication> check_slot(Setting at, Entry& entry);
  std::optional<Publication> publish(Setting at, Entry& entry);
  std::optional<Publication> after_publish(Setting at, Entry& entry, bool failed);
  void write_deed(Entry& entry);

  // The chunk closes when its last holder lets go, so it is held until every publish has been answered.
  std::shared_ptr<Chunk> chunk_;
  Moment logged_at_;
  bool looks_first_ = false;
  Stage stage_ = Stage::kNone;  // Of the round that is under way, or has just ended.
  Stage next_ = Stage::kNone;   // Of the verbs that have been queued since.
  bool has_passed_ = false;     // What that round has shown of the epoch has been judged, and was good.
  boost::container::small_vector<Receipt, 2> receipts_;  // The home's comes first.
};

}  // namespace tessera
