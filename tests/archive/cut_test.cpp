// The shipping Horizon and find_cut(), under random schedules of a model of trades and passes. Each key has a
// shard of its own. A key with no coins is deleted, and comes back in another slot.
#include "archive/cut.h"

#include <gtest/gtest.h>

#include "archive/cut_search.h"
#include "archive/horizon.h"
#include "format/guard.h"

namespace tessera::archiver {
namespace {

constexpr uint32_t kKeys = 3;
constexpr std::array<Bytes, kKeys> kNames{"a", "b", "c"};
constexpr int kCoins = 2;

struct Value {
  int coins = 0;
  int trade = 0;  // The last that changed the key. They count up.
};

class Model {
 public:
  explicit Model(uint64_t seed) : random_(seed) {
    publish(0, with_value({}, {kCoins}));
    // Some runs have keepers that are far slower than the clients.
    for (uint64_t& weight : weights_) weight = 1 + random_.below(uint64_t{1} << random_.below(7));
  }

  void run() {
    for (int steps = 0; steps < 20'000 && lines < 30 && !testing::Test::HasFailure(); ++steps) step();
  }

  void step() {
    now_ += 1ns;
    const uint64_t actor = random_.below(weights_.size());
    if (random_.below(64) >= weights_[actor]) return;
    actor < kKeys ? step_pass(actor) : step_trade(trades_[actor - kKeys]);
  }

  uint64_t lines = 0;
  uint64_t dropped = 0;

 private:
  struct Trade {
    enum Next : uint8_t { kIntent, kCommit, kFinish, kUndo, kCollect } next = kIntent;
    uint32_t anchor = 0;
    uint32_t other = 0;
    int gain = 0;  // Of the anchor.
    int number = 0;

    TransactionId id() const { return {{static_cast<uint64_t>(number), TransactionId::kMark}}; }
  };
  struct Frame {
    Entry entry;
    bool is_sent = false;
  };
  struct Key {
    Entry held{.absent = true};
    uint16_t epoch = 0;
    std::deque<Frame> log;
    std::vector<std::pair<Time, Value>> committed{{}};

    int pass_step = 0;
    size_t logged_at_begin = 0;
    std::vector<Frame*> read;
    bool looks_up = false;
    std::vector<Time> began{{}};  // By the pass's number.
    std::vector<std::pair<uint64_t, Entry>> stream;
  };

  Bytes keep(Bytes bytes) { return storage_.emplace_back(bytes); }
  Guard guard_of(uint32_t key) const { return Guard::decode(keys_[key].held.extensions).value_or(Guard{}); }
  int coins_of(uint32_t key) const {
    return keys_[key].held.absent ? 0 : load<Value>(keys_[key].held.value.data()).coins;
  }
  Entry with_value(TransactionId id, Value value) {
    return value.coins == 0 ? Entry{.absent = true}
                            : Entry{.value = keep(bytes_of(value)), .kept_version = id.word};
  }

  // False if it was only logged.
  bool publish(uint32_t number, Entry next, const Guard& guard = {}) {
    Key& key = keys_[number];
    next.key = kNames[number];
    next.extensions = guard.empty() ? Bytes() : keep(guard.encode().bytes());
    next.tombstone = next.absent && guard.empty();
    next.replaced = key.held.version != 0 ? key.held.version : random_.below(uint64_t{1} << 46);
    next.version = next.replaced + 1 + (key.held.version != 0 ? 0 : kEmptySlotJump);
    next.epoch = key.epoch;
    next.version += std::ranges::count_if(key.log, [&](const Frame& frame) {
      return frame.entry.replaced == next.replaced && frame.entry.epoch == key.epoch;
    });
    key.log.push_back({next});
    if (now_ != Time{} && random_.below(6) == 0) {
      // A rehash frees its number.
      if (random_.below(2) == 0) ++key.epoch;
      return false;
    }
    key.held = next.tombstone ? Entry{.key = next.key, .absent = true} : next;
    return true;
  }

  void place_intent(Trade& trade) {
    trade = {.anchor = static_cast<uint32_t>(random_.below(kKeys)),
             .gain = random_.below(2) == 0 ? 1 : -1,
             .number = ++trades_begun_};
    trade.other = (trade.anchor + 1 + random_.below(kKeys - 1)) % kKeys;
    Guard guard = guard_of(trade.other);
    const Value value{coins_of(trade.other) - trade.gain, trade.number};
    if (guard.intent || value.coins < 0) return;
    guard.intent = Intent{.id = trade.id(),
                          .changes = true,
                          .anchor = kNames[trade.anchor],
                          .next = {value.coins > 0, 0, keep(bytes_of(value))}};
    if (publish(trade.other, keys_[trade.other].held, guard)) trade.next = Trade::kCommit;
  }

  void commit(Trade& trade) {
    Guard guard = guard_of(trade.anchor);
    const Value value{coins_of(trade.anchor) + trade.gain, trade.number};
    trade.next = Trade::kUndo;
    if (guard.intent || value.coins < 0) return;
    std::string others;
    append_key(others, kNames[trade.other]);
    guard.decisions.push_back({trade.id(), 0, keep(others)});
    if (!publish(trade.anchor, with_value(trade.id(), value), guard)) return;
    trade.next = Trade::kFinish;
    keys_[trade.anchor].committed.emplace_back(now_, value);
    keys_[trade.other].committed.emplace_back(now_, Value{coins_of(trade.other) - trade.gain, trade.number});
  }

  void step_trade(Trade& trade) {
    if (trade.next == Trade::kIntent) return place_intent(trade);
    if (trade.next == Trade::kCommit) return commit(trade);
    const uint32_t key = trade.next == Trade::kCollect ? trade.anchor : trade.other;
    Guard guard = guard_of(key);
    std::erase_if(guard.decisions, [&](const Decision& decision) { return decision.id == trade.id(); });
    if (trade.next != Trade::kCollect) guard.intent.reset();
    const bool finishes = trade.next == Trade::kFinish;
    if (publish(key, finishes ? with_value(trade.id(), keys_[key].committed.back().second) : keys_[key].held,
                guard))
      trade.next = finishes ? Trade::kCollect : Trade::kIntent;
  }

  static void read_slot(Key& key) {
    bool changed = false;
    bool is_live = false;
    for (Frame* frame : key.read) {
      if (frame->entry.replaced == key.held.version && frame->entry.epoch == key.epoch) continue;
      changed = frame->is_sent = true;
      Entry& sent = key.stream.emplace_back(key.began.size() - 1, frame->entry).second;
      sent.overtaken = sent.version != key.held.version || sent.epoch != key.epoch;
      is_live = is_live || !sent.overtaken;
    }
    key.looks_up = changed && !is_live;
  }

  void step_pass(uint32_t number) {
    Key& key = keys_[number];
    switch (key.pass_step++ % 5) {
      case 0:
        key.began.push_back(now_);
        key.logged_at_begin = key.log.size();
        return key.read.clear();
      case 1:
        // Of the frames that are logged meanwhile, it may see any.
        for (size_t i = 0; i < key.log.size(); ++i) {
          if (!key.log[i].is_sent && (i < key.logged_at_begin || random_.below(2) == 0))
            key.read.push_back(&key.log[i]);
        }
        return;
      case 2:
        return read_slot(key);
      case 3:
        key.held.key = kNames[number];
        if (key.looks_up) key.stream.emplace_back(key.began.size() - 1, key.held);
        return;
      default:
        horizon_.note({.slice = {kKeys, 0, ShardId{number}}}, {.stream = 1}, 1,
                      {.pass = key.began.size() - 1, .began = key.began.back(), .entangled = 1}, now_);
        if (const std::optional<Line> line = horizon_.find_line()) judge(*line);
    }
  }

  void gather(const Line::Shard& shard, KeyHistory& history) const {
    for (const auto& [pass, entry] : keys_[shard.slice.shard].stream) {
      const auto zone = pass <= shard.floor     ? KeyHistory::kFloor
                        : pass <= shard.ceiling ? KeyHistory::kCeiling
                                                : KeyHistory::kTop;
      if (pass <= shard.start && !entry.overtaken) history.sightings = {{entry, KeyHistory::kStart}};
      if (pass > shard.start && pass <= shard.top) history.sightings.push_back({entry, zone});
    }
  }

  void judge(const Line& line) {
    Histories histories;
    Time synced_at;
    for (const Line::Shard& shard : line.shards) {
      gather(shard, histories.keys[kNames[shard.slice.shard]]);
      synced_at = std::max(synced_at, keys_[shard.slice.shard].began[shard.start]);
    }
    const Cut cut = find_cut(std::array<const Histories*, 1>{&histories});
    ++lines;
    dropped += cut.dropped;
    ASSERT_TRUE(cut.torn.empty());
    std::map<Bytes, Value> restored;
    for (const Entry& entry : cut.entries)
      ASSERT_TRUE(entry.absent || restored.emplace(entry.key, load<Value>(entry.value.data())).second);
    int coins = 0;
    for (uint32_t key = 0; key < kKeys; ++key) {
      coins += restored[kNames[key]].coins;
      ASSERT_TRUE(has_held_since(keys_[key], restored[kNames[key]], synced_at)) << "a synced trade is lost";
    }
    ASSERT_EQ(coins, kCoins);
  }

  static bool has_held_since(const Key& key, Value restored, Time since) {
    for (size_t i = key.committed.size(); i-- > 0;) {
      const auto [at, value] = key.committed[i];
      if (restored.coins == 0 ? value.coins == 0 : value.trade == restored.trade) return true;
      if (at < since) break;
    }
    return false;
  }

  Random random_;
  std::array<uint64_t, kKeys + 2> weights_{};
  std::array<Key, kKeys> keys_;
  std::array<Trade, 2> trades_;
  int trades_begun_ = 0;
  Time now_;
  Horizon horizon_;
  std::deque<std::string> storage_;
};

TEST(ArchiveCut, KeepsEverySyncedTradeAndSplitsNone) {
  const char* wanted = std::getenv("TESSERA_CUT_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  uint64_t lines = 0;
  uint64_t dropped = 0;
  for (uint64_t seed = 1; seed <= std::stoull(wanted != nullptr ? wanted : "1500"); ++seed) {
    Model model(seed);
    model.run();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
    lines += model.lines;
    dropped += model.dropped;
  }
  std::cout << lines << " cuts left out " << dropped << " versions\n";
  EXPECT_GT(dropped, 1000);
}

TEST(ArchiveCut, TheTopNamesANumberThatAnUnpublishedFrameHasHadToo) { Model(5565).run(); }

TEST(ArchiveCut, KeysHaveHundredsOfLivesInOnePass) { Model(18763).run(); }

TEST(ArchiveCut, ALostKeyMayBeTornWhereTheLastPassHasMissedVersions) {
  Histories histories;
  for (const Bytes key : {"whole", "skips", "deleted", "vanishes", "survives"})
    histories.keys[key].sightings = {{{.key = key, .version = 5}, KeyHistory::kFloor}};
  for (const Entry& entry : std::vector<Entry>{{.key = "whole", .version = 6, .replaced = 5},
                                               {.key = "skips", .version = 9, .replaced = 8},
                                               {.key = "survives", .version = 9, .replaced = 8},
                                               {.key = "deleted",
                                                .absent = true,
                                                .version = 6,
                                                .replaced = 5,
                                                .overtaken = true,
                                                .tombstone = true},
                                               {.key = "deleted", .absent = true},
                                               {.key = "vanishes", .absent = true}})
    histories.keys[entry.key].sightings.push_back({entry, KeyHistory::kCeiling});
  EXPECT_EQ(find_torn_by_loss(histories, [](Bytes key) { return key != "survives"; }),
            (std::set<Bytes>{Bytes("skips"), Bytes("vanishes")}));
}

constexpr TransactionId kSale{{1, TransactionId::kMark}};

TEST(ArchiveCut, ADeleteThatLacksItsCommitIsLeftOutHoweverSoonTheKeyExpires) {
  const Buffer guard =
      Guard{.expires_at_ms = 2000,
            .intent = Intent{.id = kSale, .began_ms = 1000, .changes = true, .anchor = "receipt"}}
          .encode();
  Histories histories;
  histories.keys["offer"].sightings = {{{.key = "offer",
                                         .value = "sword",
                                         .expires_at_ms = kPendingExpiry,
                                         .extensions = guard.bytes(),
                                         .version = 5},
                                        KeyHistory::kStart},
                                       {{.key = "offer", .absent = true}, KeyHistory::kCeiling}};
  EXPECT_EQ(find_cut(std::array<const Histories*, 1>{&histories}).entries,
            (std::vector<Entry>{{.key = "offer", .value = "sword", .expires_at_ms = 2000}}));
}

TEST(ArchiveCut, AnIntentThatItFinishesIsALaterWriteThanThatOfTheLastRequestId) {
  const Buffer guard =
      Guard{.intent = Intent{.id = kSale, .changes = true, .anchor = "owner", .next = {true, 0, "bo's"}}}
          .encode();
  const RequestId save{.low = 7, .wrote_value = 1};
  Histories histories;
  histories.keys["match"].sightings = {{{.key = "match",
                                         .value = "ann's",
                                         .request_ids = bytes_of(save),
                                         .extensions = guard.bytes(),
                                         .version = 5},
                                        KeyHistory::kStart}};
  for (const bool committed : {false, true}) {
    const Cut cut =
        find_cut(std::array<const Histories*, 1>{&histories}, committed ? Decided{kSale.word} : Decided{});
    const RequestId kept{.low = 7, .wrote_value = committed ? 0U : 1U};
    EXPECT_EQ(cut.entries,
              (std::vector<Entry>{
                  {.key = "match", .value = committed ? "bo's" : "ann's", .request_ids = bytes_of(kept)}}));
  }
}

bool is_whole(const CutProblem& problem, std::span<const size_t> kept) {
  std::set<size_t> open;
  for (size_t i = 0; i < kept.size(); ++i) {
    const CutProblem::Life& life = problem.lives[i];
    if (kept[i] < life.least) return false;
    if (kept[i] > 0 && kept[i] < life.steps && !open.insert(life.key_from).second) return false;
  }
  return std::ranges::none_of(problem.needs, [&](const CutProblem::Need& need) {
    return need.step.is_in(kept) && !need.cause.is_in(kept);
  });
}

// Tries every set of lives to drop.
bool has_a_cut(const CutProblem& problem) {
  std::vector<size_t> kept(problem.lives.size());
  for (uint32_t dropped = 0; dropped < 1U << kept.size(); ++dropped) {
    for (size_t i = 0; i < kept.size(); ++i) kept[i] = (dropped >> i & 1) != 0 ? 0 : problem.lives[i].steps;
    for (bool changed = true; std::exchange(changed, false);) {
      for (const auto& [step, cause] : problem.needs) {
        if (!step.is_in(kept) || cause.is_in(kept)) continue;
        kept[step.life] = step.index;
        changed = true;
      }
    }
    if (is_whole(problem, kept)) return true;
  }
  return false;
}

TEST(ArchiveCut, TheSearchFindsACutWheneverThereIsOne) {
  constexpr size_t kLives = 10;
  constexpr int kProblems = 3000;
  Random random(1);
  int whole = 0;
  for (int number = 0; number < kProblems; ++number) {
    CutProblem problem{.needs = {{{0, 1}, {}}, {{1, 1}, {}}, {{2, 1}, {}}, {{3, 1}, {}}}};
    for (size_t life = 0; life < kLives; ++life) {
      problem.lives.push_back({2, random.below(2), true, life / 2 * 2, (life / 2 * 2) + 2});
      for (int i = 0; i < 2; ++i)
        problem.needs.push_back({{life, random.below(4) == 0 ? 0U : 1U}, {random.below(kLives), 0}});
    }
    const bool found = is_whole(problem, solve(problem));
    ASSERT_TRUE(found || !has_a_cut(problem)) << "problem " << number;
    whole += found ? 1 : 0;
  }
  EXPECT_GT(whole, kProblems / 20);
  EXPECT_LT(whole, kProblems - (kProblems / 20));
}

// Each pigeon needs a hole of its own, and there is one too few. Any search like this one takes exponential
// time to prove that.
TEST(ArchiveCut, TheSearchEndsWhereItWouldTakeYears) {
  constexpr size_t kHoles = 20;
  CutProblem problem;
  problem.most_work /= 100;
  // Both of its lives are open, so one must go.
  const auto add_key = [&] {
    const size_t first = problem.lives.size();
    for (const size_t life : {first, first + 1}) {
      problem.lives.push_back({2, 0, true, first, first + 2});
      problem.needs.push_back({{life, 1}, {}});
    }
    return first;
  };
  // A key whose lives must both stay, and are both open if those two go.
  const auto forbid_dropping = [&](size_t one, size_t other) {
    const size_t first = problem.lives.size();
    problem.lives.insert(problem.lives.end(), 2, {2, 1, true, first, first + 2});
    problem.needs.insert(problem.needs.end(), {{{first, 1}, {one, 0}}, {{first + 1, 1}, {other, 0}}});
  };
  std::array<std::vector<size_t>, kHoles> seats;
  for (size_t pigeon = 0; pigeon <= kHoles; ++pigeon) {
    size_t pass = 0;
    for (size_t hole = 0; hole < kHoles; ++hole) {
      // To drop the first life is to sit there. To drop the second is to pass on to the next hole.
      const size_t seat = add_key();
      if (hole > 0) problem.needs.back().cause = {pass, 0};
      pass = seat + 1;
      for (const size_t rival : seats[hole]) forbid_dropping(seat, rival);
      seats[hole].push_back(seat);
    }
    problem.lives[pass].least = 1;
  }
  EXPECT_FALSE(is_whole(problem, solve(problem)));
}

}  // namespace
}  // namespace tessera::archiver
