// The start of every server's region. These addresses are never reused.
//
//   words of the server | epoch words | witness words | stamp | words and views of each shard | pulses |
//   extent table
//
// The epoch words of all shards lie side by side, behind the progress word, so that one READ covers them all.
#pragma once

#include <array>
#include <optional>

#include "base/random.h"
#include "format/archive.h"
#include "format/checked_word.h"
#include "format/pulse.h"
#include "format/report.h"
#include "format/spec.h"

namespace tessera {

// All zeros until a keeper claims the server for its cluster.
struct RegionHeader {
  uint16_t format = 0;
  uint16_t shards = 0;
  uint32_t view_bytes = 0;
  uint64_t cluster_id = 0;

  static RegionHeader of(const Geometry& geometry) {
    return {kFormatVersion, static_cast<uint16_t>(geometry.most_shards()), geometry.view_bytes,
            geometry.cluster_id};
  }
  // Whether a server's header is this one, but for at most one flipped bit.
  bool may_be(Word found) const {
    const Word flips = found ^ std::bit_cast<Word>(*this);
    return std::popcount(flips.low) + std::popcount(flips.high) <= 1;
  }
  friend bool operator==(const RegionHeader&, const RegionHeader&) = default;
};
constexpr RegionOffset kRegionHeaderAt{0};
constexpr RegionOffset kJoinedAt{16};
// See remote/expiry_horizon.h.
constexpr RegionOffset kExpiryHorizonAt{32};
constexpr RegionOffset kProgressAt{48};

struct JoinedWord {
  // When the server was claimed, in Unix milliseconds. The longest-serving servers hold the indexes.
  uint64_t at_ms = 0;
  uint64_t counted : 24 = 0;  // These two belong to remote/headcount.h. With no caller, the count is 1.
  uint64_t caller : 40 = 0;
};

// How far a server's memory has come. See remote/progress.h.
struct ProgressWord {
  uint64_t life = 0;  // It changes when the server is found to have gone back.
  uint64_t count : 48 = 0;
  uint64_t check : kWordCheckBits = 0;
};

// A count that another server is known to have reached.
struct WitnessWord {
  uint64_t server = 0;  // Its incarnation plus its life.
  uint64_t count : 48 = 0;
  uint64_t check : kWordCheckBits = 0;
};
constexpr uint32_t kWitnessWords = kMaxGroupServers;

// A keeper's word that a server has not gone back. See remote/attendance.h.
struct StampWord {
  int64_t time_ms = 0;
  uint64_t lapses : 16 = 0;          // How often it has been without a new stamp. See next_lapse().
  uint64_t server_lead_ms : 32 = 0;  // The server's own clock then, less `time_ms`, modulo 2^32.
  uint64_t check : kWordCheckBits = 0;
};
constexpr int kLapseBits = 15;
constexpr uint16_t next_lapse(uint16_t lapses) { return (lapses % ((1 << kLapseBits) - 1)) + 1; }

struct EpochWord {
  Epoch epoch{};
  uint8_t full = 0;       // Clients refuse writes that store a value.
  uint8_t paused = 0;     // The view has View::read_from.
  uint16_t side : 1 = 0;  // Where the view is. The next goes to the other side, so a torn one harms nothing.
  // The shard's copy on this server counts only while the stamp has the same. See failover/lapse.h.
  uint16_t lapses : kLapseBits = 0;
  uint64_t revision : 48 = 0;  // Of the view on this server.
  uint64_t check : kWordCheckBits = 0;
};

// A writer that keeps losing asks younger writers of its key to stand back. Only fairness rests on it.
struct PriorityWord {
  static constexpr int kKeyBits = 24;

  uint32_t key : kKeyBits = 0;
  uint32_t round_trip_ms : 8 = 0;  // Of its holder. The others' patience follows it.
  uint32_t since_ms = 0;           // 0: it is writing now, and the word is for the next in line to take.
  uint64_t ticket = 0;             // 0: nobody asks.
};
constexpr uint32_t kPriorityWords = 32;  // Of a shard.

// A request that transactions keep waiting asks younger ones to keep off a key. Only progress rests on it.
// See client/transaction/wait_list.h.
struct WaiterWord {
  static constexpr int kKeyBits = 47;

  uint64_t priority = 0;
  uint64_t key : kKeyBits = 0;
  uint64_t asleep : 1 = 0;  // Its client is between two polls, so nobody waits for it.
  uint64_t beats : 16 = 0;  // Its owner raises this to show that it is alive.
};
constexpr uint64_t kMostWaiterWords = 64;  // Of a shard.

// What a client reads behind its other verbs.
struct Signs {
  EpochWord epoch;
};

// A writer whose frame finds no run of the log long enough asks others to keep out of one. Only fairness
// rests on it.
struct Reservation {
  uint16_t first = 0;  // In units.
  uint16_t units = 0;
  uint32_t waited_ms = 0;
  uint64_t ticket = 0;  // 0: nobody asks.
};

// What a client reads as it looks for room in the log.
struct LogSigns {
  static constexpr uint64_t kLongestPaceUs = 60'000'000;
  static constexpr uint64_t kLongestInsertPaceNs = 200'000'000;

  Reservation reservation;
  uint64_t pace_us = 0;         // From the keeper: how long each client should leave between two chunks.
  uint64_t insert_pace_ns = 0;  // The same between two inserts.
};

// What clients ask of the keeper, in the call word. The bits above a call hold its argument. A reader names
// the segment or the slot that it found damaged, and an insert into an index in parts names its position.
enum class Call : uint8_t {
  kNone,
  kGrowIndex,
  kClearClaims,
  kScrub,
  kScrubSegment,
  kRoomToRestore,
  kScrubSlot,
  kBackUp,
  kFreeLatch
};

struct OwnerWord {
  uint64_t term = 0;
  uint64_t connection : 48 = 0;
  uint64_t check : kWordCheckBits = 0;
};

// The latest view that a keeper has announced to this server. See Generation.
struct PromiseWord {
  uint64_t generation = 0;
  uint64_t stamp : 48 = 0;
  uint64_t check : kWordCheckBits = 0;
};

// The latest draft that a keeper has given to this server. See Origin.
struct DraftWord {
  uint64_t term = 0;
  uint64_t revision : 48 = 0;
  uint64_t check : kWordCheckBits = 0;
};

template <class T>
Word as_word(T value) {
  return std::bit_cast<Word>(value);
}

// Which shard has an extent, and what for. All zeros is free.
class ExtentEntry {
 public:
  // A copy's first extent starts with its chunk table, which names the connections that may write there.
  enum class Use : uint8_t { kBlock = 1, kCopy = 2, kFirstOfCopy = 3 };

  ExtentEntry() = default;
  ExtentEntry(ShardId shard, Use use, uint64_t salt, bool gift = false)
      : word_{shard | (uint64_t{static_cast<uint8_t>(use)} << 16) | (uint64_t{gift} << 24), salt} {
    word_.low |= check() << 32;
  }

  Word word() const { return word_; }
  bool free() const { return word_ == Word{}; }
  bool intact() const { return free() || word_.low >> 32 == check(); }
  // A damaged entry belongs to nobody, and so is never freed.
  bool belongs_to(ShardId owner) const { return !free() && shard() == owner && intact(); }
  ShardId shard() const { return static_cast<ShardId>(low_bits(word_.low, 16)); }
  Use use() const { return static_cast<Use>(low_bits(word_.low >> 16, 8)); }
  uint64_t salt() const { return word_.high; }
  // It is from the shard's parent, to which it still belongs until their split has been committed.
  bool is_gift() const { return (word_.low >> 24 & 1) != 0; }

 private:
  uint64_t check() const { return mix(mix(low_bits(word_.low, 32)) + word_.high) >> 32; }

  Word word_;
};

class Directory {
 public:
  Directory(uint32_t shards, uint32_t view_bytes)
      : shards_(shards), view_bytes_(view_bytes), stride_(kViewAt + (2 * uint64_t{view_bytes})) {}
  explicit Directory(const Geometry& geometry) : Directory(geometry.most_shards(), geometry.view_bytes) {}

  static RegionOffset signs(ShardId shard) { return kProgressAt + kWordBytes + (shard * sizeof(Signs)); }
  RegionOffset witness(uint32_t place) const { return signs(ShardId{shards_}) + (place * kWordBytes); }
  // See remote/attendance.h.
  RegionOffset stamp() const { return view(ShardId{0}, 0) + room_for_view(); }
  // It is written as the server joins, and counts while the other is zero. Testimonies then take its place.
  RegionOffset first_stamp() const { return witness(kWitnessWords); }
  RegionOffset promise(ShardId shard) const {
    return RegionOffset{round_up(first_stamp() + kWordBytes, 64)} + (shard * stride_);
  }
  RegionOffset call(ShardId shard) const { return promise(shard) + kWordBytes; }
  RegionOffset owner(ShardId shard) const { return call(shard) + kWordBytes; }
  RegionOffset report(ShardId shard) const { return owner(shard) + kWordBytes; }
  // See keeper/crew_list.h.
  static constexpr uint32_t kCrewWords = 5;
  RegionOffset crew(ShardId shard) const { return promise(shard) + kCrewAt; }
  // They lie before the draft word. See format/pass_words.h.
  static constexpr uint64_t kArchiveBytes = 4 * kWordBytes;
  RegionOffset draft(ShardId shard) const { return log_signs(shard) - kWordBytes; }
  RegionOffset log_signs(ShardId shard) const { return priorities(shard) - sizeof(LogSigns); }
  RegionOffset priorities(ShardId shard) const { return promise(shard) + kPrioritiesAt; }
  RegionOffset view(ShardId shard, uint16_t side) const {
    return promise(shard) + kViewAt + (side % 2 * view_bytes_);
  }
  // A view leaves the end of each side free. See keeper/failover/receipts.h.
  uint64_t room_for_view() const { return view_bytes_ - (receipt_words() * kWordBytes); }
  uint64_t receipt_words() const {
    return std::min(view_bytes_ / 16 / kWordBytes, uint64_t{2} * kWitnessWords);
  }
  RegionOffset receipt(ShardId shard, uint32_t place) const {
    return view(shard, 1) + room_for_view() + (place * kWordBytes);
  }
  // The end of the other side has the place of the stamp, the receipts' marks, and the wait list.
  RegionOffset marks(ShardId shard) const { return view(shard, 0) + room_for_view() + kWordBytes; }
  uint64_t mark_words() const { return receipt_words() - 1 - waiter_words(); }
  uint64_t waiter_words() const { return std::min(receipt_words() / 2, kMostWaiterWords); }
  RegionOffset waiters(ShardId shard) const {
    return view(shard, 0) + (view_bytes_ - (waiter_words() * kWordBytes));
  }
  RegionOffset pulse(uint32_t seat) const { return promise(ShardId{shards_}) + (seat * sizeof(Pulse)); }
  RegionOffset extent_entry(uint64_t extent) const {
    return pulse(pulse_seats(shards_)) + (extent * kWordBytes);
  }

  // Extent i is at i * extent_bytes. Those below this one are the directory's.
  uint64_t first_extent(uint64_t extent_bytes, uint64_t region_bytes) const {
    return divide_up(extent_entry(region_bytes / extent_bytes), extent_bytes);
  }

 private:
  static constexpr uint64_t kPrioritiesAt = 512;
  static constexpr uint64_t kCrewAt = 320;
  static_assert((3 * kWordBytes) + sizeof(Report) <= kCrewAt);
  static constexpr uint64_t kViewAt = kPrioritiesAt + (kPriorityWords * kWordBytes);
  static_assert(kCrewAt + ((kCrewWords + 1) * kWordBytes) + kArchiveBytes + sizeof(LogSigns) <=
                kPrioritiesAt);

  uint32_t shards_;
  uint64_t view_bytes_;
  uint64_t stride_;
};

}  // namespace tessera
