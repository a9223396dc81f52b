// Two agreements of src/follower, each verb a step of its own.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "model/explore.h"

namespace tessera::model {
namespace {

// A follower's seat, as in keeper/compaction/followers.h. One place in the log is used for three chunks in
// turn. A pass whose CAS succeeds must have missed no chunk that was closed after the follower's first look.
struct Seats {
  static constexpr uint8_t kChunks = 3;
  static constexpr uint8_t kMostPasses = 5;
  static constexpr uint8_t kMostTokens = 2;

  struct Seat {
    uint8_t token = 0;
    uint8_t passes = 0;
    friend bool operator==(Seat, Seat) = default;
  };
  enum class Use : uint8_t { kFree, kOpen, kClosed };
  enum class Keeper : uint8_t { kReadTable, kReadSeat, kEvict, kFree };
  enum class Follower : uint8_t { kTakeSeat, kFirstLook, kReadTable, kReadChunk, kCount };
  struct State {
    Use use = Use::kFree;
    uint8_t chunk = 0;
    Seat seat;
    Keeper keeper = Keeper::kReadTable;
    Seat at_closing;
    Seat latest;
    Follower follower = Follower::kTakeSeat;
    Seat held;
    uint8_t listed = 0;   // The closed chunk that this pass found in the table.
    uint8_t covered = 0;  // The last chunk that it has read, or that its scan covers.
    bool missed = false;
  };

  int passes_to_wait = 2;
  bool evicts = true;

  static std::vector<State> starts() { return {State{}}; }

  void steps(const State& state, auto&& emit) const {
    State s = state;
    if (s.use == Use::kOpen) s.use = Use::kClosed;
    if (s.use == Use::kFree && s.chunk < kChunks) s.use = Use::kOpen, ++s.chunk;
    emit(s);
    // The keeper may read the seat again at any time before it decides.
    s = state;
    if (s.keeper == Keeper::kEvict) s.latest = s.seat;
    emit(s);
    emit(keeper_step(state));
    emit(follower_step(state));
  }

  State keeper_step(State s) const {
    switch (s.keeper) {
      case Keeper::kReadTable:
        if (s.use == Use::kClosed) s.keeper = Keeper::kReadSeat;
        break;
      case Keeper::kReadSeat:
        s.at_closing = s.latest = s.seat;
        s.keeper = Keeper::kEvict;
        break;
      case Keeper::kEvict:
        if (evicts && s.latest.token != 0 && s.latest.token == s.at_closing.token &&
            s.latest.passes < s.at_closing.passes + passes_to_wait)
          s.seat = {};
        s.keeper = Keeper::kFree;
        break;
      case Keeper::kFree:
        s.missed = s.missed || (s.follower > Follower::kFirstLook && s.covered < s.chunk);
        s.use = Use::kFree;
        s.keeper = Keeper::kReadTable;
    }
    return s;
  }

  static State follower_step(State s) {
    switch (s.follower) {
      case Follower::kTakeSeat:
        if (s.held.token == kMostTokens) break;
        s.seat = s.held = {static_cast<uint8_t>(s.held.token + 1), 0};
        s.follower = Follower::kFirstLook;
        break;
      case Follower::kFirstLook:
        s.covered = s.use == Use::kOpen ? s.chunk - 1 : s.chunk;
        s.missed = false;
        s.follower = Follower::kReadTable;
        break;
      case Follower::kReadTable:
        if (s.held.passes == kMostPasses) break;
        s.listed = s.use == Use::kClosed ? s.chunk : 0;
        s.follower = Follower::kReadChunk;
        break;
      case Follower::kReadChunk:
        if (s.listed == s.chunk && s.use == Use::kClosed) s.covered = s.chunk;
        s.follower = Follower::kCount;
        break;
      case Follower::kCount:
        s.follower = s.seat == s.held ? Follower::kReadTable : Follower::kTakeSeat;
        if (s.seat != s.held) break;
        require(!s.missed, "a follower that keeps its seat has missed nothing");
        s.seat.passes = ++s.held.passes;
    }
    return s;
  }
};

TEST(SeatModel, NoChunkIsMissedUnnoticed) { EXPECT_EQ(explore(Seats{}).broken, ""); }
TEST(SeatModel, OnePassIsNotEnough) { EXPECT_NE(explore(Seats{.passes_to_wait = 1}).broken, ""); }
TEST(SeatModel, EvictionIsNeeded) { EXPECT_NE(explore(Seats{.evicts = false}).broken, ""); }

// A cut that one process makes and another joins, as in Follower::join. One writer writes a key of each of
// two shards in turn. The first shard's follower makes the cut, and the second's may have scanned at any
// time.
struct Joining {
  static constexpr uint8_t kWrites = 4;  // The odd ones go to the first shard, counting from 1.
  static constexpr uint8_t kOdd = 1;
  static constexpr uint8_t kUnread = 9;

  struct State {
    std::array<uint8_t, 4> clocks{};  // Of each shard's home, and then of each standby.
    std::array<uint8_t, kWrites + 1> stamps{};
    uint8_t stamped = 0;
    uint8_t published = 0;
    uint8_t scanned = 0;  // The write that the joiner has saved outside any cut.
    uint8_t clock_after_scan = kUnread;
  };

  bool checks_clock = true;

  static std::vector<State> starts() { return {State{}}; }
  static uint8_t newest(const State& s, int shard, uint8_t below_stamp) {
    uint8_t found = 0;
    for (uint8_t write = 1 + shard; write <= s.published; write += 2)
      found = s.stamps[write] < below_stamp ? write : found;
    return found;
  }

  void steps(const State& state, auto&& emit) const {
    const uint8_t lowest = *std::ranges::min_element(state.clocks);
    for (size_t copy = 0; copy < state.clocks.size(); ++copy) {
      State s = state;
      if (s.clocks[copy] == lowest && lowest <= kOdd) ++s.clocks[copy];
      emit(s);
    }
    State s = state;
    if (s.published < s.stamped) {
      ++s.published;
    } else if (s.stamped < kWrites) {
      s.stamps[s.stamped + 1] = s.clocks[2 + (s.stamped % 2)];
      ++s.stamped;
    }
    emit(s);
    s = state;
    s.scanned = newest(s, 1, kUnread);
    s.clock_after_scan = kUnread;
    emit(s);
    s = state;
    if (s.clock_after_scan == kUnread) s.clock_after_scan = s.clocks[1];
    emit(s);
    if (lowest > kOdd && (state.clock_after_scan < kOdd || !checks_clock)) join(state);
  }

  // A frame with the odd stamp voids the cut, unless the joiner has saved and forgotten it.
  static void join(const State& s) {
    for (uint8_t write = 1; write <= s.published; ++write) {
      if (s.stamps[write] == kOdd && (write % 2 == 1 || write > s.scanned)) return;
    }
    const int first = newest(s, 0, kOdd);
    const int second = std::max(s.scanned, newest(s, 1, kOdd));
    require(std::abs(first - second) <= 1, "a cut never holds a write without an earlier one");
  }
};

TEST(JoiningModel, AJoinedCutIsOneInstant) { EXPECT_EQ(explore(Joining{}).broken, ""); }
TEST(JoiningModel, AScanMustPrecedeTheCut) { EXPECT_NE(explore(Joining{.checks_clock = false}).broken, ""); }

}  // namespace
}  // namespace tessera::model
