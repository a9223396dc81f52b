// Decides whether a client accepts one more write for a shard, by the bytes of those that have not ended
// against what the log has lately taken from it. All clients together then accept about what the log takes in
// half a second, or a burst each.
#pragma once

#include "client/job.h"
#include "client/policy/allowance.h"

namespace tessera {

class Admission {
 public:
  // A client may queue `burst_bytes` for a log that it knows nothing against.
  explicit Admission(uint64_t burst_bytes) : burst_bytes_(burst_bytes) {}

  // Never true while there is at most one write. It does not ask the size of the next, or small writes could
  // keep a large one out for ever.
  bool full(Time now, bool log_overloaded) const;
  uint64_t writes() const { return writes_; }
  Holding holding() const { return {writes_, ended_}; }
  void add(Submission& write);
  // An insert that waits for the index is no load on the log, and should get no other write refused. But it
  // must end in time too, so such inserts have an allowance of their own.
  void set_aside(Submission& write);
  // It has found a slot, and now needs the log like any other write.
  void take_back(Submission& write);
  bool is_full_of_inserts() const { return bytes_set_aside_ > burst_bytes_ + (burst_bytes_ / 2); }
  void remove(const Submission& write);
  void note_logged(Time now, uint64_t frame_bytes);

 private:
  uint64_t least_bytes() const { return burst_bytes_ / 16; }
  double logged_lately(Time now) const;

  uint64_t burst_bytes_;
  uint64_t writes_ = 0;
  uint64_t ended_ = 0;
  uint64_t bytes_ = 0;
  uint64_t bytes_set_aside_ = 0;
  uint64_t unsized_ = 0;         // Writes whose value is not known yet. Each counts as a usual frame.
  std::vector<uint64_t> large_;  // The sizes above least_bytes(), in order.
  uint64_t usual_frame_bytes_ = 0;
  double logged_bytes_ = 0;  // Each counts for less as it ages.
  Time logged_at_;
};

}  // namespace tessera
