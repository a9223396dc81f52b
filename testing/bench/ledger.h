// What all of a run's client processes have written and been told, and the judge of each get.
//
// A value is stale if its write was acknowledged before some other write began, and that other write was
// acknowledged, or read, before the get began. So each key has a *floor*: the latest start of any write that
// is known to have taken effect. A get notes the floor when it begins, and its value is stale if that value's
// write ended below the floor. Concurrent writes may land in any order, and no order is called wrong.
//
// Most gets return the very write that set the floor. Otherwise the judge looks up the write's end in its
// client's ring of recent writes. A write that has left the ring is stale unless writes of its key overlapped
// at the floor, and then the judge takes an upper bound of its end.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "bench/content.h"
#include "bench/shared.h"
#include "bench/system.h"

namespace tessera::bench {

enum class Fate : uint8_t { kApplied, kNotApplied, kUnknown };
enum class Finding : uint8_t { kCorrect, kDamaged, kNeverWritten, kRefusedWrite, kStale, kMissing };
const char* describe(Finding finding);

class Ledger {
 public:
  static constexpr uint32_t kMaxClients = 4096;
  using Moment = uint64_t;  // Microseconds since the ledger was made, from 1.
  using Floor = uint64_t;   // The start of a write, above its place in the rings. 0 before the first.

  struct Write {
    uint32_t key = 0;
    Stamp stamp{};
    bool removes = false;  // A delete, or a put that expires.
  };

  // With `inherits`, keys start with values of an earlier run. Make the ledger before forking the clients.
  Ledger(uint32_t keys, uint32_t clients, bool inherits);
  void join_as(uint32_t client);
  // For a value that any later ledger inherits.
  static Stamp stamp_before_runs();

  void prefetch(uint32_t key) const { __builtin_prefetch(&keys_[key]); }
  Floor floor(uint32_t key) const { return keys_[key].floor.load(); }

  // `time` is no later than the request is sent. Gives nothing if too many writes are unsettled.
  std::optional<Write> begin(uint32_t key, bool removes, Nanos time);
  // `time` is no earlier than the answer arrived.
  void end(const Write& write, Fate fate, Nanos time);

  // `floor` is the key's from before the get was sent.
  Finding judge_value(uint32_t key, Floor floor, Stamp stamp, Nanos time);
  Finding judge_absence(uint32_t key, Floor floor) const;

 private:
  struct Key {
    std::atomic<Floor> floor;
    std::atomic<Moment> last_end;
  };
  struct Removals {
    std::atomic<uint64_t> unsettled;
    std::atomic<Moment> last_end;
  };

  Moment moment(Nanos time) const { return (static_cast<uint64_t>(time - made_at_) / kMicrosecond) + 1; }
  Moment start_of(Stamp stamp) const;
  Floor floor_of(Stamp stamp) const;
  void raise_floor(uint32_t key, Stamp stamp);
  Finding judge_by_ring(uint32_t key, Stamp stamp, Moment floor) const;

  Nanos made_at_ = now();
  uint64_t wall_clock_us_;  // Stamps count from here, so that those of earlier runs lie outside this one.
  bool inherits_;
  uint32_t ring_size_;
  Shared<Key> keys_;
  Shared<std::atomic<Moment>> overlaps_;  // By key: no write that straddles a floor ended later.
  Shared<Removals> removals_;
  Shared<std::atomic<uint64_t>> rings_;    // A write's start, and how long it took.
  Shared<std::atomic<uint64_t>> slowest_;  // Of each client's writes that have left its ring.

  uint32_t client_ = 0;
  uint32_t cursor_ = 0;
};

}  // namespace tessera::bench
