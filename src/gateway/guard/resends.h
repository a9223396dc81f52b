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

#include <boost/container/deque.hpp>
#include <string>

#include "gateway/guard/trails.h"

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
  bool is_django_increment = false;
};

// One connection's part.
class Resends {
 public:
  Resends(OpenTrails& open, AbandonedTrails& abandoned, DoubtfulWrites& doubtful)
      : open_(open), abandoned_(abandoned), doubtful_(doubtful) {}
  Resends(const Resends&) = delete;
  Resends& operator=(const Resends&) = delete;
  ~Resends() { forget_pipeline(); }

  // The write is about to begin. Once one `opens` the pipeline, others wait to learn whether they repeat it.
  // Until then they need that only to name their failures.
  void announce(const Fingerprint& write, Time seen_at, bool opens = true);
  bool is_announced() const { return first_.has_value(); }
  bool is_open() const { return open_to_others_; }
  // The write has begun, or has been answered as a repeat. `input` starts with it.
  void note(const Fingerprint& write, Bytes input, bool repeat);
  // The last writes that were noted have not begun after all.
  void take_back(size_t writes);
  // More bytes have come.
  void note_input(Bytes input);
  // The client has the replies to all writes but the last `waiting`.
  void note_received(size_t waiting);
  // The client has read the replies to the connection's first `writes` writes.
  void note_read(uint64_t writes);
  void note_seen(Time at);
  // Every command so far has had its reply.
  void end_pipeline();
  // The client has stopped waiting for its replies.
  void abandon(Time now);
  // It has also left without those that it had not read, whichever pipelines they belong to.
  void abandon_unread(Time now);
  // It has left before this write could begin. If that is a resend, another may follow.
  void renew(const Fingerprint& write, Time read_at, Time now);

  uint64_t writes() const { return writes_; }
  bool has_unread() const { return read_ < writes_; }
  size_t held_bytes() const { return begun_.capacity() * sizeof(uint64_t) + ended_bytes_; }

 private:
  using Announcement = std::optional<OpenTrails::Entry>;

  struct Ended {
    size_t bytes() const { return sizeof(Ended) + trail.capacity() * sizeof(uint64_t); }

    Trail trail;
    Opening gate;
    bool accumulates = false;
    uint64_t writes = 0;  // Of the connection, up to its end.
  };

  size_t unread_of(const Trail& trail, uint64_t writes) const;
  void abandon(size_t unread, Time now);
  void remember(Ended pipeline, size_t received, size_t unread, Time now);
  Ended take_pipeline();
  void forget_pipeline();
  void publish(Announcement& held, Announcement fresh);
  uint64_t announced(uint64_t hash) const { return is_open() ? hash : OpenTrails::repeatable(hash); }
  void announce_unanswered(std::optional<uint64_t> hash);

  OpenTrails& open_;
  AbandonedTrails& abandoned_;
  DoubtfulWrites& doubtful_;
  Announcement first_;
  Announcement first_unanswered_;  // Nothing while that is the first.
  Trail begun_;
  bool open_to_others_ = false;
  bool accumulates_ = false;
  std::string opening_;                   // The input, from the first write on.
  std::string gate_;                      // The same from the write at the gate.
  size_t received_ = 0;                   // Writes from the trail's start.
  uint64_t writes_ = 0;                   // In the connection's life.
  uint64_t read_ = 0;                     // Of those.
  boost::container::deque<Ended> ended_;  // Pipelines whose replies may not all have been read.
  size_t ended_bytes_ = 0;
};

}  // namespace tessera::gateway
