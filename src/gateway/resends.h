// Keeps a client that has timed out from applying its writes twice.
//
// Such a client closes its connection, and sends commands again on another: its whole pipeline, or those that
// had no reply. The gateway remembers the writes that the first connection had begun. A write that repeats
// one is answered as UNKNOWN and not applied. That answer is true of any write, so a mistaken match costs an
// error and loses nothing.
//
// The repeat may come before the first connection's end has been seen. So a connection announces the writes
// with which a resend would start, and another that sends one of them waits until that client has been seen
// again.
#pragma once

#include <string>

#include "gateway/trails.h"

namespace tessera::gateway {

struct Call;

// A write, or the body of a MULTI, as far as it is needed to recognise it.
struct Fingerprint {
  void add(const Call& call);

  uint64_t hash = 0;
  bool writes = false;
  bool accumulates = false;  // Applying it twice is not the same as applying it once.
};

// A command as it reached the gateway.
struct Sending {
  Fingerprint fingerprint;
  Time arrived_at;
};

// One connection's part.
class Resends {
 public:
  Resends(OpenTrails& open, AbandonedTrails& abandoned, DoubtfulWrites& doubtful)
      : open_(open), abandoned_(abandoned), doubtful_(doubtful) {}
  Resends(const Resends&) = delete;
  Resends& operator=(const Resends&) = delete;
  ~Resends() { end_pipeline(); }

  // The write is about to begin.
  void announce(const Fingerprint& write, Time seen_at);
  bool is_open() const { return first_.has_value(); }
  // The write has begun, or has been answered as a repeat. `input` starts with it.
  void note(const Fingerprint& write, Bytes input, bool repeat);
  // More bytes have come.
  void note_input(Bytes input);
  // The client has the replies to all writes but the last `waiting`.
  void note_received(size_t waiting);
  void note_seen(Time at);
  // Every command so far has had its reply.
  void end_pipeline();
  // The client has stopped waiting for its replies.
  void abandon(Time now);

  size_t held_bytes() const { return begun_.capacity() * sizeof(uint64_t); }

 private:
  using Announcement = std::optional<OpenTrails::Entry>;

  void publish(Announcement& held, Announcement fresh);
  void announce_unanswered(std::optional<uint64_t> hash);

  OpenTrails& open_;
  AbandonedTrails& abandoned_;
  DoubtfulWrites& doubtful_;
  Announcement first_;
  Announcement first_unanswered_;  // Nothing while that is the first.
  Trail begun_;
  bool accumulates_ = false;
  std::string opening_;  // The input, from the first write on.
  std::string gate_;     // The same from the write at the gate.
  size_t received_ = 0;  // Writes from the trail's start.
};

}  // namespace tessera::gateway
