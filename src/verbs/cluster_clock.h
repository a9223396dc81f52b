// The cluster's time, by which keys expire and request ids are forgotten.
//
// Each memory server tells its wall clock when a connection is set up, and in a word that anyone may READ.
// The cluster's time is the median of the machines' clocks, so no minority can move it, even by answering
// first. Between two readings it advances with this machine's monotonic clock.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "verbs/env.h"

namespace tessera {

class ClusterClock {
 public:
  // For how long a reading counts. A monotonic clock may be wrong by a twentieth of this meanwhile.
  static constexpr Duration kReadingLasts = 3s;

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
    uint64_t machine = 0;  // Servers on one machine have one clock. It is 0 if unknown.
    uint32_t connections = 0;
  };

  explicit ClusterClock(Env& env) : env_(env) { offset_.least = offset_.most = own_offset(); }

  // These return the cluster's Unix time, in milliseconds, at an instant of the monotonic clock. They differ
  // only while some clock is wrong. Expiries are judged by the first, and lifetimes are added to the second,
  // so that no key expires early.
  int64_t unix_ms(Time at) const { return (at.time_since_epoch() + offset_.least) / 1ms; }
  int64_t latest_unix_ms(Time at) const { return (at.time_since_epoch() + offset_.most) / 1ms; }
  // Whether two servers' readings still counted at that instant. A shard that serves has two servers.
  bool is_known(Time at) const { return at < known_since_ + kReadingLasts; }
  // Whether those two are far apart, and it is worth waiting for servers that have yet to answer.
  bool awaits_readings() const { return awaits_until_ && env_.now() < *awaits_until_; }
  // Whether that server has a recent reading, and whether most of those that have a say do.
  bool has_heard(uint64_t incarnation) const;
  bool has_heard_most() const { return has_heard_most_of(expected_); }
  // Whether a server's clock has ever been far from this machine's.
  bool has_met_dissent() const { return met_dissent_; }
  // Returns how far a server's clock is ahead of the cluster's time.
  Duration error_of(const Reading& reading) const {
    return reading.offset.nearest_to(offset_.least) - offset_.least;
  }
  Duration own_error() const { return own_offset() - offset_.nearest_to(own_offset()); }
  // Whether under half of all servers have put the time far from this machine's clock. So few may be wrong.
  bool few_overrule_own_clock(size_t all_servers) const;
  // The readings of the connected servers, by incarnation.
  const std::map<uint64_t, Reading>& readings() const { return readings_; }

  // The servers of these groups have a say, and one that has no recent reading may have any time.
  using Group = std::set<uint64_t>;  // Of incarnations.
  void expect(std::set<Group> groups);
  // For when it turns out that too few had a say.
  void forget_majority();
  // A reading counts only while a connection to its server lasts. A process that resumes from a snapshot has
  // lost all its connections, and its monotonic clock has missed the time in between.
  void connect(uint64_t incarnation, uint64_t machine);
  void disconnect(uint64_t incarnation);
  // A connected server has just answered a message that left at `asked`, and its clock then showed `wall_ms`.
  void note(uint64_t incarnation, Time asked, int64_t wall_ms);

 private:
  Duration own_offset() const {
    return env_.offset_of([this] { return env_.wall_ms(); });
  }
  void count_readings();
  bool counts(const Reading& reading) const {
    return known_since_ != Time::min() && reading.asked_at >= known_since_ - kReadingLasts;
  }
  bool has_heard_most_of(const Group& group) const;
  void settle();
  void take_median();

  Env& env_;
  std::map<uint64_t, Reading> readings_;
  Time known_since_ = Time::min();  // When the second newest reading was asked for.
  std::set<Group> groups_;
  std::set<uint64_t> expected_;            // All their servers.
  std::optional<Range> settled_;           // The offset when most of a group had last been heard.
  std::optional<Duration> last_majority_;  // The offset on which most machines last agreed.
  std::optional<Time> awaits_until_;
  Range offset_;
  bool met_dissent_ = false;
};

}  // namespace tessera
