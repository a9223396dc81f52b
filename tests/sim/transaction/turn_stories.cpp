// Who waits for whom, among transactions that want the same keys.
#include <ranges>

#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

// Leaves the owner frozen with an intent on the anchor.
void freeze_with_intent(Stage& stage, Trader& owner) {
  owner.submit(count_both());
  stage.await("the anchor has an intent", [&] { return has_guard(stage); });
  owner.freeze();
}

void waiters_go_in_order(Stage& stage) {
  stage.must_reach("transaction fenced");
  std::deque<Trader> waiters;
  while (waiters.size() < 6) waiters.emplace_back(stage);
  Trader owner(stage);
  freeze_with_intent(stage, owner);
  std::vector<Stage::Pending> answers;
  for (Trader& waiter : waiters) {
    answers.push_back(waiter.submit(count_both()));
    stage.world.run_for(10ms);
  }
  for (size_t i = 0; i < answers.size(); ++i)
    expect(stage.finish(answers[i]).value == std::to_string(i + 1), "the oldest goes first");
}

void waiters_die_after_each_message(Stage& stage) {
  stage.must_reach("dead waiter cleared");
  Trader rival(stage);
  for (const int messages : {2, 4, 8, 16}) {
    Trader owner(stage);
    std::array waiters{Trader(stage), Trader(stage)};
    freeze_with_intent(stage, owner);
    owner.kill();
    for (Trader& waiter : waiters) {
      waiter.submit(count_both());
      waiter.until_messages(messages);
      waiter.kill();
    }
    const Duration start = stage.world.now();
    expect(rival.call(count_both()).status == TESSERA_OK, "the rival commits");
    expect(stage.world.now() - start < 250ms, "dead clients together hold nobody up for 250 ms");
    stage.await("the rival has tidied up", [&] { return !has_guard(stage); });
  }
}

// The rival names the keys in the other order, so it meets the waiter's words one shard after another.
template <bool kRivalIsNew>
void a_waiter_dies_with_words_on_several_shards(Stage& stage) {
  stage.must_reach("dead waiter cleared");
  Trader rival(stage);
  std::array<std::string, 5> keys{"a", "b", "c", "d", "e"};
  Steps steps;
  for (std::string& key : keys) {
    key = key_in(stage, steps.size() % 4, key);
    steps.push_back(step(TESSERA_PUT, key, "new"));
  }
  for (int head_start = 1; head_start <= 24; ++head_start) {
    if (kRivalIsNew) {
      rival.kill();
      rival.reopen();
    }
    Trader owner(stage);
    Trader waiter(stage);
    for (Trader* trader : {&owner, &waiter}) trader->call(steps);
    stage.world.run_for(20ms);
    owner.submit(Steps(steps.begin() + 1, steps.end()));
    owner.until_messages(12);
    owner.kill();
    waiter.submit(steps);
    waiter.until_messages(head_start);
    const auto answer = rival.submit(Steps(steps.rbegin(), steps.rend()));
    stage.world.run_for(60ms);
    waiter.kill();
    const Duration start = stage.world.now();
    expect(stage.finish(answer).status == TESSERA_OK, "the rival commits");
    expect(stage.world.now() - start < 250ms, "the waits for a dead client do not add up");
    stage.world.run_for(500ms);
  }
}

// Quick clients that keep two keys busy, and never pause.
class Crowd {
 public:
  Crowd(Stage& stage, size_t size) {
    while (traders_.size() < size) traders_.emplace_back(stage);
    for (Trader& trader : traders_) {
      trader.on_answer = [this, &trader, &stage](const Answer& answer) {
        if (answer.status != TESSERA_OK) stage.world.fail("a quick trade failed: " + answer.message);
        ++trades;
        trader.submit(count_both());
      };
      trader.submit(count_both());
    }
  }

  int trades = 0;

 private:
  std::deque<Trader> traders_;
};

// It never races, as on a machine that is starved.
void a_slow_client_gets_its_turn(Stage& stage) {
  stage.must_reach("transaction waited for its turn");
  stage.network.weather.latency = 200us;
  Trader slow(stage);
  slow.machine.link_delay = 8ms;
  const Crowd crowd(stage, 2);
  const Duration start = stage.world.now();
  expect(slow.call(count_both()).status == TESSERA_OK &&
             slow.call(step(TESSERA_PUT, "other", "0")).status == TESSERA_OK &&
             stage.world.now() - start < 2s,
         "a slow client is not starved");
}

// One tick of a game, with the poll that PolledClient makes.
void tick(Stage& stage, Trader& slow) {
  const Duration end = stage.world.now() + 16ms;
  slow.machine.resume();
  for (const bool dozing : {false, true}) {
    slow.set_dozing(dozing);
    stage.world.run_for(30us);
    stage.world.run_until([&] { return !slow.store().is_racing(); }, 2ms);
  }
  slow.machine.pause();
  stage.world.run_for(end - stage.world.now());
}

// With the longer latency, none of the slow client's turns fits in a poll.
template <int kLatencyUs, int kTicks>
void a_slow_client_slows_nobody(Stage& stage) {
  stage.network.weather.latency = kLatencyUs * 1us;
  Trader slow(stage);
  Crowd crowd(stage, 4);
  // It learns here that the keys are busy.
  Stage::Pending answer = slow.submit(count_both());
  stage.finish(answer);
  crowd.trades = 0;
  stage.world.run_for(kTicks * 16ms);
  const int alone = std::exchange(crowd.trades, 0);

  int slow_trades = -1;
  slow.machine.pause();
  for (int ticks = 0; ticks < kTicks; ++ticks) {
    if (answer->has_value()) {
      expect(answer->value().status == TESSERA_OK, "the slow client's trade commits");
      ++slow_trades;
      answer = slow.submit(count_both());
    }
    tick(stage, slow);
  }
  slow.machine.resume();
  stage.world.trace(Detail::kEvents, "{} trades alone, {} beside {} slow ones", alone, crowd.trades,
                    slow_trades);
  expect(slow_trades >= 2, "the slow client is not starved");
  // The keys serve one at a time, so its own trades are at the others' cost.
  expect((crowd.trades + slow_trades) * 100 >= alone * 80,
         fmt::format("a slow client cuts {} trades to {}", alone, crowd.trades));
}

void a_stalled_client_stands_back_for_nobody(Stage& stage) {
  Trader stalled(stage);
  Trader owner(stage);
  freeze_with_intent(stage, owner);
  const auto first = stalled.submit(count_both());
  stage.world.run_for(20ms);
  stalled.set_dozing(true);
  stalled.machine.pause();
  stage.world.run_for(500ms);
  stalled.machine.resume();
  stalled.set_dozing(false);
  stage.finish(first);
  const Duration start = stage.world.now();
  expect(stalled.call(count_both()).status == TESSERA_OK && stage.world.now() - start < 150ms,
         "a long turn delays no trade on keys that have gone quiet");
}

void a_hasty_write_waits_behind_a_held_one(Stage& stage) {
  Trader game(stage);
  Trader owner(stage);
  owner.submit(owner.prepare());
  stage.await("the key has an intent", [&] { return has_guard(stage); });
  owner.freeze();
  const auto patient = game.submit(step(TESSERA_PUT, "other", "first"));
  stage.until_probe("write waited for a transaction");
  game.freeze();
  stage.world.run_for(10ms);
  tessera_request put = step(TESSERA_PUT, "other", "second");
  put.timeout_ms = 50;
  const auto hasty = game.submit(put);
  stage.world.run_for(60ms);
  expect(hasty->has_value(), "the write ends by its own deadline");
  game.thaw();
  owner.thaw();
  expect(stage.finish(patient).status == TESSERA_OK && game.get("other") == "first",
         "only the first applies");
}

void a_client_is_cut_off_in_a_commit(Stage& stage) {
  Trader owner(stage);
  const auto answer = owner.submit(owner.prepare(), {.timeout_ms = 300});
  stage.await("the anchor has the decision", [&] {
    return has_guard(stage, 0, [](const Guard& guard) { return !guard.decisions.empty(); });
  });
  for (const ServerProcess& server : stage.servers) stage.hold(server, owner);
  expect(stage.finish(answer).status == TESSERA_UNKNOWN, "the story's commit ends as unknown");
  stage.world.run_for(4s);
  expect(owner.store().is_tidy(), "a flush does not wait for ever");
  owner.kill();
}

void a_client_opens_while_a_group_is_silent(Stage& stage) {
  Trader game(stage, {.max_in_flight = 256, .burst_bytes = 4 * kKiB});
  game.kill();
  for (const ServerProcess& server : stage.servers | std::views::drop(5)) stage.hold(game, server);
  game.reopen();
  const std::string silent = key_in(stage, 1, "silent");
  const std::string healthy = key_in(stage, 0, "healthy");
  while (game.store().submit(step(TESSERA_PUT, silent, "state")) == TESSERA_OK) {
  }
  expect(game.store().submit(step(TESSERA_PUT, healthy, "state")) == TESSERA_OK,
         "the writes that wait leave room for others");
  game.kill();
}

template <bool kNeverRests>
void a_crowd_takes_snapshots_of_busy_keys(Stage& stage) {
  Trader reader(stage);
  Trader writer(stage);
  const std::array<Bytes, 6> keys{"a", "b", "c", "d", "e", "f"};
  Steps board;
  for (const Bytes key : keys) {
    writer.call(step(TESSERA_PUT, key, "100000"));
    board.push_back(step(TESSERA_GET, key));
  }
  int raises = 0;
  const auto raise = [&] {
    writer.submit(step(TESSERA_INCREMENT, keys[stage.world.dice.below(keys.size())]));
  };
  writer.on_answer = [&](const Answer& answer) {
    raises += answer.status == TESSERA_OK ? 1 : 0;
    if (kNeverRests) raise();
  };
  for (const Bytes key : keys) writer.submit(step(TESSERA_INCREMENT, key));
  reader.machine.link_delay = 1ms;
  std::vector<std::pair<int, Stage::Pending>> snapshots;
  while (snapshots.size() < (kNeverRests ? 200 : 1500)) {
    snapshots.emplace_back(raises, reader.submit(board, {.timeout_ms = 1000}));
    if (!kNeverRests && stage.world.dice.one_in(2)) raise();
    stage.world.run_for(1ms);
  }
  for (const auto& [raises_before, pending] : snapshots) {
    const Answer answer = stage.finish(pending);
    expect(answer.status == TESSERA_OK, "every snapshot is answered");
    int sum = 0;
    for (size_t at = 0; at < answer.value.size(); at += 6) sum += std::stoi(answer.value.substr(at + 1, 5));
    expect(sum >= raises_before, "it has every raise that had ended");
  }
  writer.on_answer = nullptr;
}

}  // namespace

std::vector<Story> transaction_turn_stories() {
  constexpr Stage::Cast kBusy{
      .fold_age_ms = 100, .log_bytes = 512 * kKiB, .log_unit_bytes = 4 * kKiB, .region_bytes = 2 * kMiB};
  return {
      {"WaitersGoInOrder", waiters_go_in_order, kLongLog, {"no_wait_list"}},
      {"WaitersDieAfterEachMessage", waiters_die_after_each_message, kQuickFolding},
      {"AWaiterDiesWithWordsOnSeveralShards",
       a_waiter_dies_with_words_on_several_shards<false>,
       {.fold_age_ms = 100, .open_chunk_ms = 300, .log_bytes = 64 * kKiB, .shards = 4},
       {"one_wait_list_at_a_time"}},
      {"AWaiterDiesWithWordsOnShardsThatItsRivalHasNotUsed",
       a_waiter_dies_with_words_on_several_shards<true>,
       {.fold_age_ms = 100, .open_chunk_ms = 300, .log_bytes = 64 * kKiB, .shards = 4},
       {}},
      {"AStalledClientStandsBackForNobody",
       a_stalled_client_stands_back_for_nobody,
       kLongLog,
       {"stands_back_for_nobody"}},
      {"AHastyWriteWaitsBehindAHeldOne", a_hasty_write_waits_behind_a_held_one, {}, {"held_past_deadline"}},
      {"AClientIsCutOffInACommit", a_client_is_cut_off_in_a_commit, {}, {"untidy_for_ever"}},
      {"AClientOpensWhileAGroupIsSilent",
       a_client_opens_while_a_group_is_silent,
       kTwoGroups,
       {"no_view_no_limit"}},
      {"ASlowClientGetsItsTurn", a_slow_client_gets_its_turn, kBusy},
      {"ASlowClientSlowsNobody", a_slow_client_slows_nobody<50, 150>, kBusy, {"never_dozes"}},
      {"ASlowClientFarAwaySlowsNobody", a_slow_client_slows_nobody<330, 400>, kBusy, {"long_turns_are_free"}},
      {"ACrowdTakesSnapshotsOfBusyKeys",
       a_crowd_takes_snapshots_of_busy_keys<true>,
       kLongLog,
       {"snapshots_share_nothing"}},
      {"ACrowdTakesSnapshotsOfKeysThatRestNowAndThen",
       a_crowd_takes_snapshots_of_busy_keys<false>,
       kLongLog,
       {"adopts_an_older_snapshot"}},
  };
}

}  // namespace tessera::sim
