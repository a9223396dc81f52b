// Gives work that can wait what the links have to spare. Nothing that is safe or unsafe depends on it.
//
// Nobody knows the links' rates or who else uses them. But a link that has nothing to spare has a queue, so
// the one signal is whether bytes are late. They go in slices. A slice that is prompt is followed at once by
// a larger one. One that is late is followed by a smaller one, or by a rest if it was the smallest.
// journal/spare-links.md has the reasoning behind the figures.
#pragma once

#include <functional>
#include <map>

#include "format/spec.h"
#include "verbs/link.h"

namespace tessera {

inline Duration time_for(uint64_t bytes, uint64_t bytes_per_s) {
  return Duration(bytes * 1'000'000'000 / bytes_per_s);
}

// One for each thread.
class SpareLinks {
 public:
  enum class Haste : uint8_t {
    kNone,
    kAwaited,  // Something else waits for the work to end, and so all of it leaves at once.
    // The same, but a round that has been giving way fails. Its rest would be in vain, and in a failover's
    // way.
    kDisturbed,
  };

  SpareLinks(Env& env, const Geometry& geometry, std::function<Haste()> haste = [] { return Haste::kNone; });

  Time now() const { return env_.now(); }
  // How many bytes a step of a job may move, and still end soon.
  uint64_t step_bytes() const { return 8 * slice_bytes_; }
  // The same for a step that costs some twenty messages, however little it moves.
  uint64_t part_bytes() const;
  // What it has learnt of the links holds no longer, as when the others must do a dead server's work.
  void start_over();

 private:
  friend class SpareRound;
  struct Distance {
    uint64_t connection = 0;
    Duration round_trip{0};
  };

  Duration distance_of(const Link& link);
  Task<bool> time_slice(Round& slice, uint64_t bytes, Duration distance);
  void give_way(Duration took, Duration allowed);

  Env& env_;
  std::function<Haste()> haste_;
  const uint64_t cell_bytes_;
  const uint64_t least_bytes_per_ms_;
  uint64_t slice_bytes_;
  Time rests_until_;
  Duration own_lag_{0};                     // How late this thread's timers have lately been.
  std::map<uint64_t, Distance> distances_;  // By incarnation.
};

// Like a Round, but it takes only what the links have to spare. Its verbs take effect in order on each link.
// With no SpareLinks, or from `until` on, they all leave at once. The links must last until it has ended.
class SpareRound {
 public:
  explicit SpareRound(SpareLinks* spare, Time until = Time::max()) : spare_(spare), until_(until) {}

  void read(Link& link, RegionOffset offset, MutableBytes into) {
    verbs_.push_back({&link, offset, into.size(), into.data(), nullptr});
  }
  void write(Link& link, RegionOffset offset, Bytes bytes) {
    verbs_.push_back({&link, offset, bytes.size(), nullptr, bytes.data()});
  }
  // Yields whether all were answered. It may then be filled again.
  Task<bool> carry();

 private:
  struct Verb {
    Link* link;
    RegionOffset offset;
    uint64_t size;
    char* into;
    const char* from;
  };

  bool gives_way() const;

  SpareLinks* spare_;
  Time until_;
  std::vector<Verb> verbs_;
};

}  // namespace tessera
