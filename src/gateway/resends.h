// Keeps a client that has timed out from applying its writes twice.
//
// Such a client closes its connection, and sends the same commands on another. The gateway remembers the
// writes that the first connection had begun. A connection that repeats them, in their order, has them
// answered as UNKNOWN and not applied. That answer is true of any write, so a mistaken match costs an error
// and loses nothing.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "verbs/env.h"

namespace tessera::gateway {

struct Call;

// A write, or the body of a MULTI, as far as it is needed to recognise it.
struct Fingerprint {
  void add(const Call& call);

  uint64_t hash = 0;
  bool writes = false;
  bool accumulates = false;  // Applying it twice is not the same as applying it once.
};

// The hashes of some writes, in their order.
using Trail = std::vector<uint64_t>;

// The trails of all connections that were abandoned lately. Any thread may use it.
class AbandonedTrails {
 public:
  void add(Trail trail, Time now);
  // Removes a trail that starts with this hash. The result is empty if there is none.
  Trail take(uint64_t first, Time now);

 private:
  struct Entry {
    Trail trail;
    Time abandoned_at;
  };

  void drop_oldest();

  std::mutex mutex_;
  std::deque<Entry> entries_;
  std::atomic<size_t> hashes_ = 0;
};

// One connection's part.
class Resends {
 public:
  explicit Resends(AbandonedTrails& abandoned) : abandoned_(abandoned) {}

  // Whether the connection's next write repeats one that another connection has begun.
  bool is_repeat(const Fingerprint& write, Time now);
  // The write has begun, or has been answered as a repeat.
  void note(const Fingerprint& write);
  // Every command so far has had its reply, so what arrives now is a new pipeline.
  void start_pipeline();
  // The client has stopped waiting for its replies.
  void abandon(Time now);

  size_t held_bytes() const { return (begun_.capacity() + expected_.capacity()) * sizeof(uint64_t); }

 private:
  AbandonedTrails& abandoned_;
  Trail begun_;
  bool accumulates_ = false;
  Time expected_until_;
  Trail expected_;  // The rest of the trail that this connection is repeating, last write first.
};

}  // namespace tessera::gateway
