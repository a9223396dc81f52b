// The cluster's time, by which keys expire and request ids are forgotten.
//
// Each memory server tells its wall clock when a connection is set up, and in a word that anyone may READ.
// The time is known only while most of all the cluster's machines agree on it. So no minority can move it,
// whoever answers first, is cut off or has died. Half of the servers are enough if keepers have marked all
// the others as down, and that half agrees with this machine. Fewer never are, since a server that seems dead
// may only be silent. Between two readings the time advances with this machine's monotonic clock.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "verbs/env.h"

namespace tessera {

// The bounds of the Unix time at one instant. Expiries are judged by the first, and lifetimes are added to
// the second, so that no key expires early.
struct ClusterTime {
  int64_t earliest_ms = 0;
  int64_t latest_ms = 0;
};

class ClusterClock {
 public:
  // For how long a reading counts. A monotonic clock may be wrong by a twentieth of this meanwhile.
  static constexpr Duration kReadingLasts = 3s;
  // Clocks that are this close agree, and set off no alert.
  static constexpr Duration kAgreement = 2s;

  // The bounds of a clock's offset from this machine's monotonic clock.
  struct Range {
    Duration least{0};
    Duration most{0};

    Duration nearest_to(Duration other) const { return std::clamp(other, least, most); }
  };

  // What is known of one server's clock.
  struct Reading {
    Range offset;
    Time asked_at;
    uint64_t incarnation = 0;  // A dead server's address may lead to one that has its own.
    uint64_t machine = 0;      // Servers on one machine have one clock. It is 0 if unknown.
    uint32_t connections = 0;
  };

  // The rack of each address. A server that has been given none is a rack of its own.
  using Servers = std::map<std::string, std::string>;

  explicit ClusterClock(Env& env) : env_(env) { estimate_.least = estimate_.most = own_offset(); }

  // The time at the instant `at`, for a request that began at `begin`. It is empty unless most machines agree
  // in readings that are recent enough for that request.
  std::optional<ClusterTime> agreed(Time begin, Time at);

  // These return an estimate, which is always to be had. It serves for schedules and reports, and must never
  // end the life of a key or of a request id.
  int64_t unix_ms(Time at) const { return time_at(estimate(), at).earliest_ms; }
  int64_t latest_unix_ms(Time at) const { return time_at(estimate(), at).latest_ms; }
  Duration latest_offset() const { return estimate().most; }
  // Whether that estimate goes back to a time on which most machines agreed.
  bool has_ever_agreed() const {
    if (!has_ever_agreed_) estimate();
    return has_ever_agreed_;
  }
  // Returns how far a server's clock is ahead of the estimate.
  Duration error_of(const Reading& reading) const {
    return reading.offset.nearest_to(estimate().least) - estimate().least;
  }
  Duration own_error() const { return own_offset() - estimate().nearest_to(own_offset()); }
  // The readings of the connected servers, by address.
  const std::map<std::string, Reading>& readings() const { return readings_; }

  // Names all the servers that have a say, and those of them that keepers have marked as down. An owner
  // that names none has only the estimate.
  void set_servers(Servers servers, std::set<std::string> dead = {});
  const Servers& servers() const { return servers_; }
  // A reading counts only while a connection to its server lasts. A process that resumes from a snapshot has
  // lost all its connections, and its monotonic clock has missed the time in between.
  void connect(const std::string& address, uint64_t incarnation, uint64_t machine);
  void disconnect(const std::string& address);
  // A connected server has just answered a message that left at `asked`, and its clock then showed `wall_ms`.
  void note(const std::string& address, Time asked, int64_t wall_ms);

 private:
  // The outcome of a count of the readings that were asked for since some time.
  struct Count {
    std::optional<Range> offset;
    Time oldest = Time::max();  // Of those readings.
  };

  static ClusterTime time_at(Range offset, Time at) {
    return {(at.time_since_epoch() + offset.least) / 1ms, (at.time_since_epoch() + offset.most) / 1ms};
  }
  Duration own_offset() const { return env_.wall_offset(); }
  enum class Among : uint8_t { kAllServers, kThoseHeard };
  Count count(Time since, Among among) const;
  void note_change();
  // A count takes all readings, so one for each reading would cost the square of their number.
  Range estimate() const {
    if (estimate_is_old_) update_estimate();
    return estimate_;
  }
  void update_estimate() const;

  Env& env_;
  std::map<std::string, Reading> readings_;
  Servers servers_;
  std::set<std::string> dead_;
  size_t racks_ = 0;
  // These two spare a count until something changes.
  Count last_count_;
  Time fails_since_ = Time::max();
  mutable Range estimate_;
  mutable bool estimate_is_old_ = false;
  mutable bool has_ever_agreed_ = false;
};

}  // namespace tessera
