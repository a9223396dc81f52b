// The rule that orders the writes of closed connections, with no socket, thread or clock.
#include "gateway/execute/writer.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "gateway/secret_hash.h"

namespace tessera::gateway {
namespace {

using enum Writer::Admission;
using Keys = std::vector<Bytes>;

// A client and its connection.
struct Player final : Writer::Socket, WriteTable::Bell {
  Player(WriteTable& all, uint64_t id) : table(all), writer(all, id, *this, this) {
    writer.note_open(table.now());
  }

  void look_for_close() override {
    if (!is_unread) has_closed ? writer.note_closed() : writer.note_open(table.now());
  }
  void ring() override { ++rings; }

  void enter(const Keys& keys) { writer.enter(write.emplace(writer, keys)); }
  Writer::Admission admit() { return writer.admit(*write); }
  Writer::Admission start(const Keys& keys) { return writer.admit(write.emplace(writer, keys)); }
  // Starts a write, and ends it.
  Writer::Admission run(const Keys& keys) {
    const Writer::Admission admission = start(keys);
    write.reset();
    return admission;
  }
  bool may_read(Bytes key, std::optional<WriteTable::Tick> came_at = {}) {
    return table.admit_read(std::array{secret_hash(key)}, came_at.value_or(table.now()), writer.owner());
  }

  WriteTable& table;
  Writer writer;
  std::optional<Writer::Write> write;
  bool has_closed = false;
  bool is_unread = false;
  int rings = 0;
};

// Three connections make one write each, and the first two may close at any moment.
class Interleavings {
 public:
  struct Setup {
    std::array<Keys, 3> keys;
    size_t lone_rounds = 0;
    bool hides_closes = false;
  };

  explicit Interleavings(Setup setup) : setup_(std::move(setup)) { explore(); }

  size_t runs = 0;
  size_t refusals = 0;
  size_t undone = 0;  // Writes under one whose connection had closed before they were sent.

 private:
  enum class Act : uint8_t { kGoOn, kClose, kCloseAfterALook };
  enum class Phase : uint8_t { kUnread, kEntered, kGranted, kLanded, kRefused };
  using Step = std::pair<size_t, Act>;

  struct World {
    explicit World(size_t lone_rounds) : table(100, lone_rounds) {}

    WriteTable table;
    std::array<Player, 3> players{{{table, 0}, {table, 1}, {table, 2}}};
    std::array<Phase, 3> phases{};
    std::array<bool, 3> has_closed{};
    std::array<std::array<bool, 3>, 3> was_sent_after_close_of{};
    bool has_undone = false;
  };

  bool share_a_key(size_t a, size_t b) const {
    return std::ranges::find_first_of(setup_.keys[a], setup_.keys[b]) != setup_.keys[a].end();
  }

  // Returns false if the step cannot be taken.
  bool take(World& world, Step step) const {
    const auto [who, act] = step;
    Player& player = world.players[who];
    Phase& phase = world.phases[who];
    if (phase >= Phase::kLanded || (act != Act::kGoOn && (who == 2 || world.has_closed[who]))) return false;
    // A write is sent as late as can be, which puts the most closes before it.
    if (phase == Phase::kUnread && !world.has_closed[who])
      world.was_sent_after_close_of[who] = world.has_closed;
    if (act != Act::kGoOn) {
      if (act == Act::kCloseAfterALook && phase == Phase::kGranted) return false;  // It would change nothing.
      if (act == Act::kCloseAfterALook) player.look_for_close();
      world.has_closed[who] = true;
      player.has_closed = !setup_.hides_closes;
    } else if (phase == Phase::kUnread) {
      player.enter(setup_.keys[who]);
      phase = Phase::kEntered;
    } else if (phase == Phase::kEntered) {
      const Writer::Admission admission = player.admit();
      if (admission == kAtCall) return false;
      phase = admission == kGranted ? Phase::kGranted : Phase::kRefused;
    } else {
      phase = Phase::kLanded;
      for (size_t other = 0; other < 3; ++other) {
        world.has_undone |= world.phases[other] == Phase::kLanded && share_a_key(who, other) &&
                            world.was_sent_after_close_of[other][who];
      }
    }
    if (phase >= Phase::kLanded) player.write.reset();
    return true;
  }

  // Returns whether the last of the steps can be taken.
  bool explore() {
    World world(setup_.lone_rounds);
    if (!std::ranges::all_of(steps_, [&](Step step) { return take(world, step); })) return false;
    if (std::ranges::min(world.phases) >= Phase::kLanded) {
      judge(world);
      return true;
    }
    bool goes_on = false;
    for (size_t who = 0; who < 3; ++who) {
      for (const Act act : {Act::kGoOn, Act::kClose, Act::kCloseAfterALook}) {
        if (world.phases[who] >= Phase::kLanded) break;
        if (act != Act::kGoOn && (who == 2 || world.has_closed[who])) break;
        steps_.emplace_back(who, act);
        goes_on |= explore() && act == Act::kGoOn;
        steps_.pop_back();
      }
    }
    EXPECT_TRUE(goes_on) << "the writes wait for each other";
    return true;
  }

  void judge(const World& world) {
    ++runs;
    undone += world.has_undone ? 1 : 0;
    for (size_t who = 0; who < 3; ++who) {
      if (world.phases[who] != Phase::kRefused) continue;
      ++refusals;
      EXPECT_TRUE(world.has_closed[who]);
      EXPECT_TRUE(share_a_key(who, (who + 1) % 3) || share_a_key(who, (who + 2) % 3));
    }
    EXPECT_FALSE(world.table.bars_any_read());
  }

  const Setup setup_;
  std::vector<Step> steps_;
};

void expect_none_undone(const std::array<Keys, 3>& keys, size_t lone_rounds) {
  const Interleavings all({keys, lone_rounds});
  EXPECT_GT(all.runs, 10'000);
  EXPECT_GT(all.refusals, 0);
  EXPECT_EQ(all.undone, 0);
}

TEST(EveryInterleaving, KeepsTheOrderOfAQuietKey) {
  expect_none_undone({{{"a"}, {"a"}, {"a"}}}, WriteTable::kLoneRounds);
}

TEST(EveryInterleaving, KeepsTheOrderOfABusyKey) { expect_none_undone({{{"a"}, {"a"}, {"a"}}}, 0); }

TEST(EveryInterleaving, KeepsTheOrderOfWritesOfSeveralKeys) {
  expect_none_undone({{{"a", "b"}, {"b", "c"}, {"c", "a", "b"}}}, 0);
}

TEST(EveryInterleaving, RefusesNoWriteOfAKeyThatNobodyElseWrites) {
  expect_none_undone({{{"a"}, {"b"}, {"b"}}}, 0);
}

TEST(EveryInterleaving, UndoesWritesIfNoLookFindsAClose) {
  EXPECT_GT(Interleavings({.keys = {{{"a"}, {"a"}, {"a"}}}, .hides_closes = true}).undone, 0);
}

class Writers : public testing::Test {
 protected:
  WriteTable table{1000};
  Player ann{table, 1};
  Player bo{table, 2};
  Player cy{table, 3};
};

// The numbers of writes in the rounds of a burst on one key.
std::vector<size_t> rounds_of_burst(size_t writes) {
  WriteTable table(1000);
  std::deque<Player> crowd;
  for (uint64_t id = 0; id < writes; ++id) crowd.emplace_back(table, id).enter({"a"});
  std::vector<size_t> rounds;
  while (!crowd.empty() && rounds.size() < writes) {
    rounds.push_back(std::ranges::count(crowd, kGranted, &Player::admit));
    for (size_t i = 0; i < rounds.back(); ++i) crowd.pop_front();
  }
  return rounds;
}

TEST(ABurstOnAKey, GoesOneByOneIfItIsSmall) {
  for (size_t writes = 1; writes <= 4; ++writes)
    EXPECT_EQ(rounds_of_burst(writes), std::vector<size_t>(writes, 1));
}

TEST(ABurstOnAKey, TakesFewRoundsWhateverItsSize) {
  for (size_t writes = 1; writes <= 100; ++writes)
    EXPECT_LE(rounds_of_burst(writes).size(), writes > WriteTable::kLoneRounds ? 2 : 4) << writes;
}

TEST_F(Writers, OfAKeyGoOneByOneUntilItIsBusyAndThenTogether) {
  std::deque<Player> crowd;
  ASSERT_EQ(crowd.emplace_back(table, 9).start({"a"}), kGranted);
  for (size_t round = 1; round < WriteTable::kLoneRounds; ++round) {
    EXPECT_EQ(crowd.emplace_back(table, 9 + round).start({"a"}), kAtCall);
    EXPECT_EQ(crowd[1].rings, 0);
    crowd.pop_front();
    EXPECT_EQ(crowd[0].rings, 1);
    EXPECT_TRUE(crowd[0].writer.owner().is_called);
    ASSERT_EQ(crowd[0].admit(), kGranted);
  }
  for (uint64_t id = 100; id < 102; ++id) EXPECT_EQ(crowd.emplace_back(table, id).start({"a"}), kAtCall);
  crowd.pop_front();
  EXPECT_EQ(ann.start({"a"}), kAtCall);
  for (; !crowd.empty(); crowd.pop_back()) {
    EXPECT_EQ(crowd.back().admit(), kGranted);
    EXPECT_EQ(ann.admit(), kAtCall);
  }
  EXPECT_EQ(ann.admit(), kGranted);
}

TEST_F(Writers, WaitForTheirOwnWritesOnlyBehindAnothers) {
  ASSERT_EQ(ann.start({"a"}), kGranted);
  Writer::Write second(ann.writer, Keys{"a"});
  EXPECT_EQ(ann.writer.admit(second), kGranted);
  EXPECT_EQ(bo.start({"a"}), kAtCall);
  Writer::Write third(ann.writer, Keys{"a"});
  EXPECT_EQ(ann.writer.admit(third), kAtCall);
}

TEST_F(Writers, ThatCannotTellWhetherTheyHaveClosedHoldUpOnlyTheirKeys) {
  ann.is_unread = true;
  ASSERT_EQ(bo.run({"a"}), kGranted);
  EXPECT_EQ(ann.start({"a"}), kLater);
  EXPECT_EQ(bo.run({"b"}), kGranted);
  ann.is_unread = false;
  EXPECT_EQ(ann.admit(), kGranted);
}

TEST_F(Writers, ThatHaveClosedLoseOnlyTheKeysThatOthersHaveWrittenSince) {
  ASSERT_EQ(bo.run({"before"}), kGranted);
  ann.look_for_close();
  ann.has_closed = true;
  ASSERT_EQ(bo.run({"after"}), kGranted);
  for (int i = 0; i < 10'000; ++i) {
    ASSERT_EQ(bo.run({"bo:" + std::to_string(i)}), kGranted);
    ASSERT_EQ(ann.run({"ann:" + std::to_string(i % 5000)}), kGranted);
  }
  EXPECT_EQ(ann.run({"before"}), kGranted);
  EXPECT_EQ(ann.run({"ann:0", "after"}), kOvertaken);
}

TEST_F(Writers, ThatHaveClosedAreRefusedOnceTheTableHasForgottenWhatOthersWrote) {
  ann.has_closed = true;
  for (int i = 0; i < 1001; ++i) ASSERT_EQ(bo.run({std::to_string(i)}), kGranted);
  EXPECT_EQ(ann.run({"0"}), kOvertaken);
  EXPECT_EQ(ann.run({"1"}), kOvertaken);
  EXPECT_EQ(cy.run({"0"}), kGranted);
}

TEST_F(Writers, ThatHaveClosedAreRefusedIfOthersKeysPassTheMemory) {
  Budget budget(0);
  Account account(budget, 0);
  Writer closed(table, 4, ann, &ann, Charge(account));
  closed.note_closed();
  Writer::Admission admission = kGranted;
  for (size_t i = 0; i < kScantBytes / sizeof(WriteTable::Hash) && admission == kGranted; ++i) {
    ASSERT_EQ(bo.run({std::to_string(i)}), kGranted);
    Writer::Write write(closed, Keys{"own"});
    admission = closed.admit(write);
  }
  EXPECT_EQ(admission, kOvertaken);
  EXPECT_EQ(budget.used(), 0);
}

TEST_F(Writers, MeetAFlushOnlyWithinItsPrefix) {
  ASSERT_EQ(cy.start({"cache:1"}), kGranted);
  ann.has_closed = true;
  const WriteTable::Flush shop(table, bo.writer.owner(), "shop:");
  const WriteTable::Flush cache(table, bo.writer.owner(), "cache:");
  const WriteTable::Flush second(table, bo.writer.owner(), "cache:2");
  EXPECT_FALSE(shop.follows_a_write());
  EXPECT_TRUE(cache.follows_a_write());
  EXPECT_FALSE(cache.follows_a_flush());
  EXPECT_TRUE(second.follows_a_flush());
  EXPECT_EQ(ann.run({"bank:1"}), kGranted);
  EXPECT_EQ(ann.run({"cache:2"}), kOvertaken);
  ASSERT_EQ(cy.start({"cache:3"}), kGranted);
  EXPECT_FALSE(cache.follows_a_write());
}

TEST_F(Writers, HoldReadsUpOnlyOnceTheyHaveClosedAndOnlyThoseThatCameLater) {
  ASSERT_EQ(ann.start({"a"}), kGranted);
  EXPECT_TRUE(bo.may_read("a"));
  ann.writer.note_closed();
  const WriteTable::Tick came_at = table.now();
  EXPECT_FALSE(bo.may_read("a"));
  EXPECT_TRUE(bo.may_read("b"));
  EXPECT_TRUE(ann.may_read("a"));
  ASSERT_EQ(ann.start({"a"}), kGranted);
  EXPECT_FALSE(bo.may_read("a"));
  EXPECT_TRUE(bo.may_read("a", came_at));
}

TEST_F(Writers, ThatMayBeResentHoldReadsUpOnceAResendIsSuspected) {
  ann.writer.note_resendable(true);
  ASSERT_EQ(ann.start({"a"}), kGranted);
  ASSERT_EQ(bo.start({"b"}), kGranted);
  table.doubt_resendable();
  EXPECT_FALSE(cy.may_read("a"));
  EXPECT_TRUE(cy.may_read("b"));
}

TEST_F(Writers, AndReadersWaitUntilAnUnknownWriteIsSettled) {
  ASSERT_EQ(ann.start({"a"}), kGranted);
  EXPECT_EQ(bo.start({"a"}), kAtCall);
  {
    const WriteTable::Hold hold(table, "a");
    ann.write.reset();
    EXPECT_EQ(bo.admit(), kLater);
    EXPECT_FALSE(ann.may_read("a"));
    EXPECT_TRUE(WriteTable::Flush(table, cy.writer.owner(), "").follows_a_write());
  }
  EXPECT_EQ(bo.admit(), kGranted);
}

TEST_F(Writers, ThatYieldAreRefusedOnlyIfAnotherHasPassedThem) {
  for (const bool is_passed : {false, true}) {
    ann.enter({"healthy", "stuck"});
    table.yield_all_but(ann.write->entry, std::array{secret_hash("stuck")});
    EXPECT_EQ(bo.start({"stuck"}), kAtCall);
    if (is_passed) EXPECT_EQ(cy.run({"healthy"}), kGranted);
    EXPECT_EQ(ann.admit(), is_passed ? kGaveWay : kGranted);
    EXPECT_EQ(bo.admit(), is_passed ? kGranted : kAtCall);
    if (!is_passed) EXPECT_EQ(cy.run({"healthy"}), kAtCall);
    bo.write.reset();
  }
}

}  // namespace
}  // namespace tessera::gateway
