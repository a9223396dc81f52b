// The writes that some client may send again, as all of a gateway's threads share them.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "verbs/env.h"

namespace tessera::gateway {

// The hashes of a connection's writes, in their order.
using Trail = std::vector<uint64_t>;
constexpr size_t kMaxTrailWrites = size_t{1} << 20;

// Clients send a command again within a second or two of giving up on it.
constexpr Duration kRememberedFor = 5s;

// Some input, from a write on.
struct Opening {
  // Enough for a write and the key of the next.
  static constexpr size_t kBytes = 256;

  Opening() = default;
  explicit Opening(Bytes input);

  bool starts(Bytes input) const { return size == 0 || *this == Opening(input.substr(0, size)); }
  auto operator<=>(const Opening&) const = default;

  size_t size = 0;
  uint64_t hash = 0;
};

// Other clients can claim a trail's answered writes by chance, as when all are the INCR of one counter. So
// behind this many a trail has a gate, which only the same input opens.
constexpr size_t kWritesBeforeGate = 32;

// The writes of connections that were abandoned lately. Each can be claimed once, by any connection. If
// another client claims one, it is told UNKNOWN and the resend runs in its place, which comes to the same.
class AbandonedTrails {
 public:
  // An offer is a write that can be claimed now, and takes 64 bytes.
  explicit AbandonedTrails(size_t most_offers) : most_offers_(most_offers) {}

  // A client that ends without reading can leave thousands of equal writes. Past the first few they are
  // entered under this hash, which only a connection that looks like a resend tries.
  static uint64_t surplus(uint64_t hash) { return ~hash; }

  // The client has had the replies to the first `received` writes. It repeats those only with its whole
  // pipeline, so each can be claimed only after the one before it. It has been seen to lack the
  // replies to the last `unread`, however many those are.
  void add(Trail trail, size_t received, Time now, Opening gate = {}, size_t unread = 0);
  // Whether so many unread writes leave room for those of clients that have surely waited.
  bool has_room_for(size_t unread, Time now);
  // Opens the gates that `input`, which starts with this write, fits. Returns false if it is too short to
  // tell.
  bool try_gates(uint64_t hash, Bytes input, Time now);
  bool has(uint64_t hash, Time now, Time abandoned_by = Time::max());
  // Whether a claim of this write would put others on offer.
  bool leads_on(uint64_t hash);
  bool claim(uint64_t hash, Time now);
  // If the write has been on offer since before `sent_at`, its time starts again.
  bool renew(uint64_t hash, Time sent_at, Time now);
  // The write is not going to run, so it stays on offer, and those behind it join it.
  void pass(uint64_t hash);
  // Whether a trail has been dropped for lack of room, so that any write may be a repeat.
  bool has_forgotten(Time now) const { return now <= forgotten_until_.load(); }

 private:
  struct Entry {
    Trail trail;
    size_t received = 0;
    size_t offered = 0;  // Of the received ones.
    Time abandoned_at;
    Opening gate;
  };
  using Key = std::pair<uint64_t, uint64_t>;  // A hash, and the number of its entry.

  void offer_next(uint64_t number);
  void offer_those_behind(uint64_t hash);
  void stop_offering(uint64_t number);
  bool cut_longest();
  void drop_stale(Time now);

  const size_t most_offers_;
  std::atomic<Time> forgotten_until_ = Time::min();
  std::mutex mutex_;
  std::deque<Entry> entries_;
  uint64_t first_number_ = 0;
  std::multiset<Key> offers_;
  std::set<Key> leads_;                          // Offers that have a received write behind them.
  std::set<Key> gates_;                          // Writes that would be on offer but for their gates.
  std::set<std::pair<size_t, uint64_t>> uncut_;  // The `received` and the number of each entry that has any.
  std::atomic<size_t> hashes_ = 0;
};

// Every write of the connections that were abandoned lately, claimed or not, and a few others by chance. One
// of these that fails must not be called unapplied, because its first sending may have been applied.
class DoubtfulWrites {
 public:
  void add(const Trail& trail, Time now);
  bool has(uint64_t hash, Time now) const {
    return now < std::min(until_[hash % kCells].load(), until_[other(hash)].load());
  }
  bool has_any(Time now) const { return now < latest_.load(); }

 private:
  static constexpr size_t kCells = size_t{1} << 16;

  static size_t other(uint64_t hash) { return (hash >> 32) % kCells; }

  std::vector<std::atomic<Time>> until_ = std::vector<std::atomic<Time>>(kCells);
  std::atomic<Time> latest_;
};

// The writes with which a resend would start, for the connections that have not been abandoned.
class OpenTrails {
 public:
  struct Entry {
    uint64_t hash = 0;
    Time seen_at;     // Its client had not timed out by then.
    Opening opening;  // It is empty if a resend may go on in any way.

    auto operator<=>(const Entry&) const = default;
  };

  // A pipeline whose writes are all safe to repeat holds nobody up, so it is entered under other hashes.
  static uint64_t repeatable(uint64_t hash) { return ~hash; }

  // The fresh entry is there before the old one goes.
  void replace(const std::optional<Entry>& old, const std::optional<Entry>& fresh);
  // Whether the client of such a write may have timed out before `time`. `input` starts with the write, and
  // is `whole` if no more will follow.
  bool has_unseen(uint64_t hash, Time time, Bytes input, bool whole);
  // The same for pipelines of both kinds, in the order in which one can become the other.
  bool has_any_unseen(uint64_t hash, Time time, Bytes input, bool whole) {
    return has_unseen(repeatable(hash), time, input, whole) || has_unseen(hash, time, input, whole);
  }

 private:
  struct alignas(64) Part {
    std::mutex mutex;
    std::multiset<Entry> entries;
  };

  Part& part_of(uint64_t hash) { return parts_[hash % parts_.size()]; }

  std::array<Part, 61> parts_;
};

}  // namespace tessera::gateway
