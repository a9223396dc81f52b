// The cluster's time, by which keys expire and request ids are forgotten.
//
// Each memory server tells its wall clock when a connection is set up. The cluster's time is the median of
// the clocks of the servers that are connected and of this machine's own, so no single machine can move it.
// Between two set-ups it advances with this machine's monotonic clock.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "verbs/env.h"

namespace tessera {

class ClusterClock {
 public:
  // An owner that polls rarely reads an answer late. Beyond this, the delay is taken to be its own.
  static constexpr Duration kMostUncertainty = 1s;

  // What one server's clock showed, as an offset from this machine's monotonic clock.
  struct Reading {
    std::string address;
    Duration offset{0};       // The most that it can be.
    Duration uncertainty{0};  // It may be less by this much, because the answer took time.
    uint32_t connections = 0;

    Duration nearest_to(Duration other) const { return std::clamp(other, offset - uncertainty, offset); }
  };

  explicit ClusterClock(Env& env) : env_(env), offset_(own_offset()) {}

  // Returns the cluster's Unix time, in milliseconds, at an instant of the monotonic clock.
  int64_t unix_ms(Time at) const { return (at.time_since_epoch() + offset_) / 1ms; }
  // Whether enough servers are connected for a median. A shard that serves has two, which makes three clocks.
  bool has_median() const { return readings_.size() >= 2; }
  // Returns how far a server's clock is ahead of the cluster's time.
  Duration error_of(const Reading& reading) const { return reading.nearest_to(offset_) - offset_; }
  Duration own_error() const { return own_offset() - offset_; }
  // The readings of the connected servers, by incarnation.
  const std::map<uint64_t, Reading>& readings() const { return readings_; }

  // A server has just answered a proof that was sent at `asked`, and its clock then showed `wall_ms`.
  void add(uint64_t incarnation, const std::string& address, Time asked, int64_t wall_ms);
  // A reading counts only while a connection to its server lasts. A process that resumes from a snapshot has
  // lost all its connections, and its monotonic clock has missed the time in between.
  void remove(uint64_t incarnation);

 private:
  Duration own_offset() const { return (env_.wall_ms() * 1ms) - env_.now().time_since_epoch(); }

  Env& env_;
  std::map<uint64_t, Reading> readings_;
  Duration offset_;
};

}  // namespace tessera
