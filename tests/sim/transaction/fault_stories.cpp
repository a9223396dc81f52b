// Transactions whose writes are in doubt or are repeated, and whose keys are lost.
#include "client/job.h"
#include "sim/races.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

constexpr tessera_request kWithId{.request_id = {"order", 5}, .timeout_ms = 3'600'000};
constexpr tessera_request kHasty{.timeout_ms = 300};

// Later writes hide from the owner that its intent lost.
void an_intent_ends_as_unknown(Stage& stage) {
  stage.must_reach("doubt hidden by later writes");
  Trader rival(stage);
  Trader owner(stage);
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    const Steps steps = rival.prepare();
    const auto answer = owner.submit(steps);
    froze_early = owner.until_messages(messages) ? 1 : 0;
    owner.freeze();
    const bool taken = rival.call(step(TESSERA_PUT, "other", "mine", steps[1].version)).status == TESSERA_OK;
    rival.call(step(TESSERA_PUT, "other", "mine again"));
    stage.network.break_connection(owner.machine, 0ms);
    owner.thaw();
    stage.finish(answer);
    expect(taken != (rival.get("anchor") == "new"), "one of two writers of a version wins");
    stage.world.run_for(50ms);
  }
}

// Runs until the commit has been applied, and keeps the home's answer from the owner.
void hide_commit(Stage& stage, Trader& owner) {
  stage.await("the anchor has a decision", [&] {
    return has_guard(stage, 0, [](const Guard& guard) { return !guard.decisions.empty(); });
  });
  stage.hold(stage.home(), owner);
}

void a_commit_is_unanswered_until_its_deadline(Stage& stage) {
  stage.must_reach("commit in doubt");
  Trader owner(stage);
  const auto answer = owner.submit(count_both(), kHasty);
  hide_commit(stage, owner);
  expect(stage.finish(answer).status == TESSERA_UNKNOWN, "the owner cannot tell");
  stage.release(stage.home(), owner);
  stage.await("the owner has tidied up", [&] { return owner.store().is_tidy(); });
  expect(owner.get("other") == "1" && !has_guard(stage), "it finishes the transaction all the same");
}

constexpr tessera_request kBrief = make_brief({.timeout_ms = 5000}, 50);

Steps put_both(Bytes value) {
  return {step(TESSERA_PUT, "anchor", value), step(TESSERA_PUT, "other", value)};
}

void a_brief_transaction_stalls_after_each_message(Stage& stage) {
  Trader rival(stage);
  Trader owner(stage);
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    rival.prepare();
    const auto answer = owner.submit(put_both("stale"), kBrief);
    froze_early = owner.until_messages(messages) ? 1 : 0;
    owner.freeze();
    stage.world.run_for(60ms);
    expect(rival.call(step(TESSERA_PUT, "other", "newer")).status == TESSERA_OK,
           "the later write is applied");
    owner.thaw();
    const uint32_t status = stage.finish(answer).status;
    stage.await("the owner has tidied up", [&] { return owner.store().is_tidy(); });
    expect(rival.get("other") == "newer", "the later write stays");
    expect(status == TESSERA_UNKNOWN || rival.get("anchor") == (status == TESSERA_OK ? "stale" : "old"),
           "the answer is true");
  }
}

void a_brief_transaction_gives_up_only_before_its_commit(Stage& stage) {
  Trader owner(stage);
  owner.call(step(TESSERA_PUT, "other", std::string(17 * kKiB, 'v')));
  expect(owner.call(put_both("large"), kBrief).status == TESSERA_INVALID, "it copies no large value");
  owner.prepare();
  const auto answer = owner.submit(put_both("new"), kBrief);
  hide_commit(stage, owner);
  stage.world.run_for(200ms);
  stage.release(stage.home(), owner);
  expect(stage.finish(answer).status == TESSERA_OK, "its commit has until the deadline");
  stage.await("the owner has tidied up", [&] { return owner.store().is_tidy(); });

  stage.hold(owner, stage.standby());
  const Duration began = stage.world.now();
  expect(owner.call(put_both("never"), kBrief).status == TESSERA_UNAVAILABLE, "it is not applied");
  expect(stage.world.now() - began < 60ms, "it has left its caller the rest of the time");
  stage.release(owner, stage.standby());
  expect(owner.get("anchor") == "new" && owner.get("other") == "new", "it has changed nothing");
}

void a_decision_is_collected_before_its_owner_hears_of_it(Stage& stage) {
  stage.must_reach("commit in doubt");
  Trader rival(stage);
  Trader owner(stage, {.silence = 1s});
  for (const bool with_id : {false, true}) {
    const auto answer = owner.submit(count_both(), with_id ? kWithId : tessera_request{});
    hide_commit(stage, owner);
    stage.world.run_for(4s);
    rival.get("anchor");
    stage.await("the rival has swept the anchor", [&] { return !has_guard(stage); });
    rival.call(step(TESSERA_INCREMENT, "anchor"));
    stage.release(stage.home(), owner);
    expect(stage.finish(answer).status == (with_id ? TESSERA_OK : TESSERA_UNKNOWN), "only an id can tell");
    expect(with_id || Bytes(stage.finish(answer).message) == kFateHidden.message, "the answer says why");
    expect(rival.get("other") == (with_id ? "2" : "1"), "the transaction is applied once");
  }
}

// Its function changes nothing, if the key is still "old".
Stage::Pending refuse_by_reading(Trader& trader, Bytes key, Bytes /*taken*/) {
  const auto function = [](void* /*context*/, tessera_item* const* items, size_t /*count*/) {
    return Bytes(items[0]->value.data, items[0]->value.size) == "old" ? TESSERA_KEEP : TESSERA_WRITE;
  };
  return trader.submit({step(TESSERA_GET, key)}, {.timeout_ms = 300, .transaction = function});
}

// Its first step is refused before the second has looked at the key.
Stage::Pending refuse_by_another_key(Trader& trader, Bytes key, Bytes taken) {
  return trader.submit({refused_put(taken), step(TESSERA_PUT, key, "never")}, kHasty);
}

using Refuse = Stage::Pending (*)(Trader&, Bytes key, Bytes taken);

// The commit is in the standby's log, for a failover to find.
void refuse_after_an_unknown_commit(Stage& stage, Refuse refuse, uint32_t shard_of_taken, bool heals) {
  Trader owner(stage, {.silence = 1s});
  const std::string taken = key_in(stage, shard_of_taken, "taken");
  owner.call(step(TESSERA_PUT, taken, "here"));
  const std::array keys{key_in(stage, 0, "anchor"), key_in(stage, 1, "other")};
  const auto answer = owner.submit(owner.prepare({keys[0], keys[1]}), kHasty);
  stage.await("the other key has an intent", [&] { return has_guard(stage, 1); });
  stage.hold(stage.standby(), owner);
  expect(stage.finish(answer).status == TESSERA_UNKNOWN, "the story's commit ends as unknown");
  if (heals) {
    stage.world.run_for(1s);
    stage.release(stage.standby(), owner);
  }
  const bool refused = stage.finish(refuse(owner, keys[1], taken)).status == TESSERA_CONFLICT;
  owner.kill();
  stage.home().kill();
  stage.until_failover();
  expect(!refused || Trader(stage).get(keys[1]) == "old", "the commit does not run after the refusal");
  expect(refused == heals, "the next transaction waits only while the doubt lasts");
}

template <Refuse kRefuse>
void a_refusal_follows_an_unknown_commit(Stage& first) {
  for (const uint32_t shard : {0, 1}) {
    for (const bool heals : {false, true}) {
      Stage stage = first.twin();
      refuse_after_an_unknown_commit(stage, kRefuse, shard, heals);
      stage.check();
    }
  }
}

// The write, or a finish that it needs, is logged and never published.
void put_while_the_standby_stalls(Stage& stage, Trader& trader, Bytes key) {
  tessera_request put = step(TESSERA_PUT, key, "abandoned");
  put.timeout_ms = 300;
  // It needs a chunk of the log, and must know the key's present version.
  trader.call(step(TESSERA_PUT, "warm", "up"));
  trader.get(key);
  stage.hold(stage.standby(), trader);
  expect(trader.call(put).status >= TESSERA_UNAVAILABLE, "the story's write does not end in time");
}

// The same, and the client gives up on the standby's reply.
void abandon(Stage& stage, Trader& trader, Bytes key) {
  put_while_the_standby_stalls(stage, trader, key);
  stage.world.run_for(1s);
  stage.release(stage.standby(), trader);
}

void a_transaction_refuses_after_an_unknown_put(Stage& stage) {
  Trader owner(stage, {.silence = 1s});
  owner.prepare();
  abandon(stage, owner, "other");
  expect(stage.finish(refuse_by_reading(owner, "other", {})).status == TESSERA_CONFLICT,
         "the function finds the old value");
  stage.home().kill();
  stage.until_failover();
  expect(owner.get("other") == "old", "the put does not run after the refusal");
}

void a_transaction_refuses_while_an_unknown_put_awaits_a_reply(Stage& stage) {
  Trader owner(stage);
  owner.prepare();
  put_while_the_standby_stalls(stage, owner, "other");
  const auto answer = refuse_by_reading(owner, "other", {});
  stage.world.run_for(100ms);
  stage.release(stage.standby(), owner);
  const bool refused = stage.finish(answer).status == TESSERA_CONFLICT;
  stage.world.run_for(100ms);
  expect(owner.get("other") == "abandoned", "the story's put is applied late");
  expect(!refused, "the put does not run after a refusal");
}

void outbid(Stage& stage, Trader& trader, Bytes key) {
  abandon(stage, trader, key);
  const auto answer = trader.submit(refused_put(key));
  stage.until_probe("abandoned record outbid");
  stage.finish(answer);
}

void an_outbid_keeps_a_guard(Stage& stage) {
  Trader rival(stage, {.silence = 1s});
  Trader owner(stage);
  for (const Bytes key : {"other", "anchor"}) {
    owner.commit_and_die(rival.prepare());
    outbid(stage, rival, key);
    expect(rival.get("other") == "new", "an outbid keeps an intent, and a decision");
  }

  const auto answer = owner.submit(rival.prepare({"first", "second"}));
  stage.await("the key has an intent", [&] {
    return has_guard(stage, 0,
                     [](const Guard& guard) { return guard.intent && guard.intent->anchor == "first"; });
  });
  owner.freeze();
  rival.call(step(TESSERA_PUT, "second", "mine"));
  outbid(stage, rival, "first");
  owner.thaw();
  expect(stage.finish(answer).status == TESSERA_CONFLICT, "an outbid keeps a fence");
}

void a_repeat_finds_its_conditions_false(Stage& stage) {
  Trader owner(stage);
  const Steps steps = owner.prepare();
  expect(!owner.call(steps, kWithId).repeated, "the first try is applied");
  const Answer again = Trader(stage).call(steps, kWithId);
  expect(again.status == TESSERA_OK && again.repeated, "a repeat is told that it was applied");
}

// The first try has checked a key, and so has taken effect, before the put that makes the repeat's check
// fail.
void a_repeat_overtakes_the_commit_of_its_first_try(Stage& stage) {
  Trader owner(stage);
  Trader rival(stage);
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    const std::string anchor = fmt::format("anchor{}", messages);
    Steps steps = rival.prepare({anchor, "checked"});
    steps.front().condition = TESSERA_ALWAYS;
    steps.back().op = TESSERA_GET;
    const auto first = owner.submit(steps, kWithId);
    froze_early = owner.until_messages(messages) ? 1 : 0;
    owner.freeze();
    rival.call(step(TESSERA_PUT, "checked", "mine"));
    const auto repeat = rival.submit(steps, kWithId);
    stage.world.run_for(5ms);
    owner.thaw();
    expect(stage.finish(first).status == stage.finish(repeat).status, "a repeat agrees with its first try");
  }
}

// The trade takes effect when it checks the price. So once the price has changed, a get of the old value
// means that it never does. It stops after each of its messages in turn.
template <bool kMayWaitForACommit>
void gets_meet_a_checking_trade_with_no_keeper(Stage& first) {
  int passed = 0;
  int waited = 0;
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    Stage stage = first.twin();
    Trader owner(stage);
    Trader reader(stage);
    Steps steps = owner.prepare();
    steps.push_back(step(TESSERA_GET, "price", {}, reader.call(step(TESSERA_PUT, "price", "1")).version));
    const auto trade = owner.submit(steps);
    froze_early = owner.until_messages(messages) ? 1 : 0;
    owner.machine.pause();
    reader.call(step(TESSERA_PUT, "price", "2"));
    stage.keeper().kill();
    for (int i = 0; i < 8; ++i, stage.world.run_for(500ms)) reader.get("price");
    const bool is_committing =
        std::ranges::any_of(stage.image().slots(stage.view().copies.front()), &Slot::claims);
    tessera_request get = step(TESSERA_GET, "other");
    get.timeout_ms = 500;
    const Answer seen = reader.call(get);
    expect(seen.status == TESSERA_OK || is_committing, "a get waits only for a commit that has begun");
    passed += seen.value == "old" && has_guard(stage) ? 1 : 0;
    waited += seen.status == TESSERA_OK ? 0 : 1;
    owner.machine.resume();
    stage.add_keeper();
    stage.finish(trade);
    expect(seen.value != "old" || reader.get("other") == "old", "no get has missed a trade that took effect");
  }
  if (kMayWaitForACommit) {
    expect(passed > 0 && waited > 0, "gets have met the trade both before and in its commit");
  } else {
    expect(waited == 0, "no get waits for an owner that stopped in its commit");
  }
}

// The trade's time to commit is over for the reader, and not yet for its owner.
void a_get_whose_clock_is_ahead_meets_a_checking_trade(Stage& first) {
  int passed = 0;
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    Stage stage = first.twin();
    Trader owner(stage);
    Trader reader(stage);
    const std::string other = key_in(stage, 0, "other");
    const std::string price = key_in(stage, 0, "price");
    const std::string anchor = key_in(stage, 0, "anchor");
    Steps steps = owner.prepare({anchor, other});
    tessera_request offer = step(TESSERA_PUT, price, "1");
    offer.request_id = {"1", 1};  // For that it reads the clocks.
    steps.push_back(step(TESSERA_GET, price, {}, reader.call(offer).version));
    let_clock_run_ahead(stage, reader);
    stage.keeper().kill();
    for (int i = 0; i < 3; ++i, stage.world.run_for(450ms)) {
      for (Trader* trader : {&owner, &reader}) trader->get(price);
    }
    const auto trade = owner.submit(steps);
    froze_early = owner.until_messages(messages) ? 1 : 0;
    owner.machine.pause();
    reader.call(step(TESSERA_PUT, price, "2"));
    int64_t by_ms = 0;
    if (!has_guard(stage, 0, [&](const Guard& guard) {
          return guard.intent && (by_ms = guard.intent->commit_by_ms()) != 0;
        }))
      continue;
    stage.world.run_for((by_ms - 80 - stage.home().machine.wall_ms()) * 1ms);
    tessera_request get = step(TESSERA_GET, other);
    get.timeout_ms = 60;
    const Answer seen = reader.call(get);
    passed += seen.value == "old" && has_guard(stage) ? 1 : 0;
    stage.renew_stamps();
    owner.machine.resume();
    stage.world.run_for(200ms);
    stage.add_keeper();
    stage.finish(trade);
    expect(seen.value != "old" || owner.get(other) == "old", "no get has missed a trade that took effect");
  }
  expect(passed > 0, "a get has passed the trade");
}

// The offer outlasts the deadline by so much that the intents hide nothing. The owner stops after each of its
// messages in turn, and the last of them is on its way until the offer has expired.
void a_commit_is_held_up_past_an_expiry_with_no_keeper(Stage& first) {
  int passed = 0;
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    Stage stage = first.twin();
    Trader reader(stage);
    Trader owner(stage);
    Steps steps = owner.prepare({"anchor", "prize"});
    for (const Bytes key : {"offer", "poster"}) {
      tessera_request put = step(TESSERA_PUT, key, "open");
      put.expiry = TESSERA_EXPIRY_AFTER;
      put.expiry_ms = 4000;
      owner.call(put);
    }
    steps.push_back(step(TESSERA_GET, "offer"));
    steps.back().condition = TESSERA_IF_PRESENT;
    owner.submit(steps, kHasty);
    froze_early = owner.until_messages(messages) ? 1 : 0;
    owner.freeze();
    stage.keeper().kill();
    for (int i = 0; i < 9; ++i, stage.world.run_for(500ms)) reader.get("poster");
    expect(reader.get("poster").empty(), "the offer's time is over");
    tessera_request get = step(TESSERA_GET, "prize");
    get.timeout_ms = 500;
    const Answer seen = reader.call(get);
    const bool is_claimed =
        std::ranges::any_of(stage.image().slots(stage.view().copies.front()), &Slot::claims);
    expect(seen.status == TESSERA_OK || is_claimed, "a get waits only for a commit that has begun");
    passed += seen.value == "old" && has_guard(stage) ? 1 : 0;
    owner.thaw();
    stage.world.run_for(100ms);
    stage.add_keeper();
    expect(seen.status != TESSERA_OK || reader.get("prize") == seen.value,
           "it takes effect before the offer expires, or never");
  }
  expect(passed > 0, "gets have read past the intent");
}

void a_frozen_trade_outlasts_its_id(Stage& stage) {
  Trader bo(stage);
  bo.call(count_both(), kWithId);
  stage.world.run_for(10ms);
  const auto repeat = bo.submit(count_both(), kWithId);
  // The keeper pauses too, so that the time passes quickly.
  for (Machine* machine : {&bo.machine, &stage.keeper().machine}) machine->pause();
  stage.world.run_for(16min);
  stage.renew_stamps();
  for (Machine* machine : {&bo.machine, &stage.keeper().machine}) machine->resume();
  expect(stage.finish(repeat).status == TESSERA_UNKNOWN, "the repeat cannot tell that it is one");
  expect(bo.get("other") == "1", "it is not applied again");
}

template <tessera_op kErase>
void a_counter_is_erased_after_an_unknown_addition(Stage& stage) {
  Trader adder(stage);
  Trader eraser(stage);
  tessera_request add = step(TESSERA_COUNTER_ADD, "kills");
  add.delta = 5;
  add.timeout_ms = 300;
  const auto answer = adder.submit(add);
  stage.until_probe("logged");
  stage.hold(stage.home(), adder);
  const tessera_request sum = step(TESSERA_COUNTER_GET, "kills");
  expect(stage.finish(answer).status == TESSERA_UNKNOWN && eraser.call(sum).value == "5",
         "the story's addition is counted, and ends as unknown");
  tessera_request erase = step(kErase, "kills");
  do {
    eraser.call(erase);
  } while (kErase == TESSERA_DELETE_PREFIX && (erase.cursor = eraser.last_cursor()) != 0);
  stage.release(stage.home(), adder);
  add.delta = 1;
  add.timeout_ms = 0;
  adder.call(add);
  expect(eraser.call(sum).value == "1", "no addition is counted twice");
}

// The addition may still land ahead of the erase, unless a rival has changed its part meanwhile.
template <bool kRivalErasesFirst>
void a_client_erases_its_own_unknown_addition(Stage& stage) {
  Trader adder(stage, {.silence = 1s});
  tessera_request add = step(TESSERA_COUNTER_ADD, "kills");
  add.delta = 1000;
  if (kRivalErasesFirst) adder.call(add);
  add.timeout_ms = 300;
  const auto answer = adder.submit(add);
  stage.until_probe("logged");
  adder.freeze();
  expect(stage.finish(answer).status == TESSERA_UNKNOWN, "the story's addition ends as unknown");
  if (kRivalErasesFirst) Trader(stage).call(step(TESSERA_COUNTER_DELETE, "kills"));
  stage.world.run_for(2s);
  adder.thaw();
  expect(adder.call(step(TESSERA_COUNTER_DELETE, "kills")).status == TESSERA_OK, "the counter is erased");
  add.delta = 1;
  add.timeout_ms = 0;
  adder.call(add);
  expect(adder.call(step(TESSERA_COUNTER_GET, "kills")).value == "1",
         "the addition does not follow the erase");
}

// Each of many trades loses its owner at another step, and has one key resolved. Then their anchors are lost.
void an_anchor_is_given_up_after_each_message(Stage& stage) {
  Trader rival(stage);
  Trader owner(stage);
  std::map<std::string, std::string> truth;  // Of each trade's third key.
  for (int messages = 1, died_early = 1; died_early != 0; ++messages) {
    const auto key = [&](uint32_t shard, char letter) {
      return key_in(stage, shard, fmt::format("{}{}.", letter, messages));
    };
    const std::array keys{key(0, 'a'), key(1, 'b'), key(1, 'c')};
    owner.submit(rival.prepare({keys[0], keys[1], keys[2]}));
    died_early = owner.until_messages(messages) ? 1 : 0;
    owner.kill();
    owner.reopen();
    rival.call(refused_put(keys[1]));
    truth[keys[2]] = rival.get(keys[1]);
  }
  const auto lost_keys = [&] {
    std::map<std::string, Stage::Pending> gets;
    for (const auto& [key, value] : truth) gets[key] = rival.submit(step(TESSERA_GET, key));
    std::vector<std::string> lost;
    for (const auto& [key, get] : gets) {
      const Answer answer = stage.finish(get);
      if (answer.status == TESSERA_LOST) lost.push_back(key);
      expect(answer.status == TESSERA_LOST || answer.value == truth[key],
             "no key shows the wrong side of a transaction: " + answer.message);
    }
    return lost;
  };

  const std::array copies{&stage.home(), &stage.standby()};
  for (ServerProcess* server : copies) server->kill();
  for (ServerProcess* server : copies) server->start();
  stage.world.run_for(2s);
  expect(!lost_keys().empty(), "some intents depend on the lost shard");
  stage.give_up_what_is_lost();
  for (const std::string& key : lost_keys()) {
    expect(rival.call(refused_put(key)).status == TESSERA_LOST, "a condition cannot be tested");
    expect(rival.call(step(TESSERA_PUT, key, truth[key] = "again")).status == TESSERA_OK,
           "a put replaces it");
  }
  expect(lost_keys().empty(), "no key stays lost");
}

template <bool kInBatch>
void a_read_follows_an_unknown_commit(Stage& stage) {
  Trader owner(stage, {.silence = 1s});
  const std::array keys{key_in(stage, 0, "anchor"), key_in(stage, 1, "other")};
  const auto answer = owner.submit(owner.prepare({keys[0], keys[1]}), kHasty);
  stage.await("the other key has an intent", [&] { return has_guard(stage, 1); });
  stage.hold(stage.standby(), owner);
  expect(stage.finish(answer).status == TESSERA_UNKNOWN, "the story's commit ends as unknown");
  const size_t first = stage.world.dice.below(2);
  for (const size_t key : {first, 1 - first}) {
    tessera_request get = step(TESSERA_GET, keys[key]);
    get.timeout_ms = 300;
    const Answer early = kInBatch ? owner.call(Steps{get}, kHasty) : owner.call(get);
    expect(early.status == TESSERA_UNAVAILABLE, "no read shows what the commit may yet replace");
  }
  stage.release(stage.standby(), owner);
  expect(owner.get(keys[1]) == "new", "a get waits for the commit");
}

void a_batch_is_refused_after_an_unknown_put(Stage& stage) {
  Trader owner(stage, {.silence = 1s});
  owner.prepare();
  abandon(stage, owner, "other");
  expect(stage.finish(refuse_by_another_key(owner, "other", owner.machine.name)).status == TESSERA_CONFLICT,
         "the batch is refused");
  stage.home().kill();
  stage.until_failover();
  expect(owner.get("other") == "old", "the put does not run after the refusal");
}

void a_counter_is_erased_beside_another_kind_of_key(Stage& stage) {
  Trader game(stage);
  game.call(step(TESSERA_PUT, "player#7", "a sword"));
  expect(game.call(step(TESSERA_COUNTER_DELETE, "player")).status == TESSERA_OK, "the counter is erased");
  expect(game.get("player#7") == "a sword", "a key that only has the name of a part stays");
}

tessera_request adding(int64_t delta) {
  tessera_request add = step(TESSERA_COUNTER_ADD, "kills");
  add.delta = delta;
  return add;
}

void a_counter_is_erased_in_a_full_cluster(Stage& stage) {
  Trader game(stage);
  game.call(adding(7));
  const std::string value(600, 'v');
  for (int keys = 0; game.call(step(TESSERA_PUT, std::to_string(keys), value)).status != TESSERA_FULL;)
    ++keys;
  expect(game.call(step(TESSERA_COUNTER_DELETE, "kills")).status == TESSERA_OK,
         "a full cluster takes an erase");
  expect(game.call(step(TESSERA_COUNTER_GET, "kills")).value.empty(), "the counter is empty");
}

void an_erase_fails_beside_an_addition(Stage& stage) {
  Trader game(stage);
  game.call(adding(100));
  game.freeze();
  const auto addition = game.submit(adding(5));
  stage.world.run_for(1ms);
  tessera_request erase = step(TESSERA_COUNTER_DELETE, "kills");
  erase.timeout_ms = 100;
  expect(game.call(erase).status == TESSERA_UNKNOWN, "the story's erase runs out of time");
  stage.world.run_for(100ms);
  game.thaw();
  expect(stage.finish(addition).status == TESSERA_OK, "the addition is applied");
  expect(game.call(step(TESSERA_COUNTER_GET, "kills")).value == "105", "it is counted");
}

// Each has a large step in the healthy shard, and waits for the other before it gets that far.
void trades_wait_for_a_silent_group(Stage& stage) {
  ClientProcess& game = stage.open_client({.silence = 10s, .burst_bytes = 4 * kKiB});
  const std::string save = key_in(stage, 0, "save");
  for (const uint32_t shard : {0, 1}) stage.put(game, key_in(stage, shard, "warm"), "up");
  const auto accepts = [&](const tessera_request& request) {
    return game.offer_raw(request, [](const tessera_result&) {});
  };
  stage.hold(game, copy_of(stage, 1));
  const std::string bag(500, 'b');
  for (int trade = 0; trade < 50; ++trade) {
    const std::string name = fmt::format("bag{}.", trade);
    const std::array keys{key_in(stage, 1, name), key_in(stage, 0, name)};
    const Steps steps{step(TESSERA_INCREMENT, keys[0]), step(TESSERA_PUT, keys[1], bag)};
    accepts({.size = sizeof(tessera_request),
             .op = TESSERA_TRANSACTION,
             .steps = steps.data(),
             .step_count = steps.size()});
    stage.world.run_for(5ms);
    expect(accepts(step(TESSERA_PUT, save, "v")), "the healthy shard takes a save");
  }
  game.kill();
}

// The anchor's copies are paused for so long that its keys answer "lost".
void an_unknown_commits_anchor_is_lost_for_a_while(Stage& stage) {
  Trader owner(stage, {.silence = 1s});
  const std::array keys{key_in(stage, 0, "anchor"), key_in(stage, 1, "other"), key_in(stage, 1, "third")};
  owner.prepare({keys[2]});
  const auto answer = owner.submit(owner.prepare({keys[0], keys[1]}), kHasty);
  stage.await("the other key has an intent", [&] { return has_guard(stage, 1); });
  stage.hold(stage.standby(), owner);
  expect(stage.finish(answer).status == TESSERA_UNKNOWN, "the story's commit ends as unknown");
  const std::array copies{&stage.home(), &stage.standby()};
  for (ServerProcess* server : copies) server->machine.pause();
  stage.world.run_for(30s);
  const bool refused =
      owner.call({refused_put(keys[2]), step(TESSERA_PUT, keys[1], "never")}, kHasty).status ==
      TESSERA_CONFLICT;
  owner.kill();
  for (ServerProcess* server : copies) server->machine.resume();
  stage.await_whole();
  expect(!refused || Trader(stage).get(keys[1]) == "old", "the commit does not run after the refusal");
}

void large_fetches_wait_for_a_silent_group(Stage& stage) {
  Trader game(stage, {.silence = 10s, .max_in_flight_bytes = 40 * kKiB});
  const std::string world(9 * kKiB, 'w');
  const std::string healthy = key_in(stage, 0, "world");
  std::vector<std::string> stalled;
  while (stalled.size() < 6) stalled.push_back(key_in(stage, 1, fmt::format("world{}.", stalled.size())));
  // Even a delete fetches a record that expires.
  const auto store = [&](Bytes key) {
    tessera_request put = step(TESSERA_PUT, key, world);
    put.expiry = TESSERA_EXPIRY_AFTER;
    put.expiry_ms = 3'600'000;
    game.call(put);
  };
  store(healthy);
  for (const std::string& key : stalled) store(key);
  stage.hold(game, copy_of(stage, 1, 1));
  for (const std::string& key : stalled) game.submit(step(TESSERA_DELETE, key));
  stage.world.run_for(100ms);
  tessera_request erase = step(TESSERA_DELETE, healthy);
  erase.timeout_ms = 1000;
  expect(game.call(erase).status == TESSERA_OK, "the healthy group takes a large write");
}

}  // namespace

std::vector<Story> transaction_fault_stories() {
  // A chunk then has room for the record that is to be abandoned.
  constexpr Stage::Cast kLargeChunks{.log_bytes = 128 * kKiB, .log_unit_bytes = 4 * kKiB};
  constexpr Stage::Cast kRoomy{.log_bytes = 512 * kKiB,
                               .log_unit_bytes = 4 * kKiB,
                               .max_value_bytes = 20 * kKiB,
                               .extent_bytes = 32 * kKiB,
                               .region_bytes = 4 * kMiB};
  return {
      {"AnIntentEndsAsUnknown", an_intent_ends_as_unknown, kLongLog, {"commit_unsure"}},
      {"ABriefTransactionStallsAfterEachMessage",
       a_brief_transaction_stalls_after_each_message,
       kLongLog,
       {"brief_takes_its_time"}},
      {"ABriefTransactionGivesUpOnlyBeforeItsCommit", a_brief_transaction_gives_up_only_before_its_commit,
       kRoomy},
      {"ACommitIsUnansweredUntilItsDeadline",
       a_commit_is_unanswered_until_its_deadline,
       {},
       {"undo_in_doubt"}},
      {"ADecisionIsCollectedBeforeItsOwnerHearsOfIt",
       a_decision_is_collected_before_its_owner_hears_of_it,
       {},
       {"missing_is_abort"}},
      {"ARefusalFollowsAnUnknownCommit",
       a_refusal_follows_an_unknown_commit<refuse_by_reading>,
       {.servers = 10, .log_bytes = 64 * kKiB, .log_unit_bytes = 2 * kKiB, .groups = 2, .shards = 2}},
      {"ARefusedBatchFollowsAnUnknownCommit",
       a_refusal_follows_an_unknown_commit<refuse_by_another_key>,
       {.servers = 10, .log_bytes = 64 * kKiB, .log_unit_bytes = 2 * kKiB, .groups = 2, .shards = 2},
       {"refusal_overtakes_doubt"}},
      {"ATransactionRefusesAfterAnUnknownPut", a_transaction_refuses_after_an_unknown_put, kLargeChunks},
      {"ATransactionRefusesWhileAnUnknownPutAwaitsAReply",
       a_transaction_refuses_while_an_unknown_put_awaits_a_reply,
       kLargeChunks,
       {"refusal_overtakes_row"}},
      {"AnOutbidKeepsAGuard", an_outbid_keeps_a_guard, kLargeChunks, {"outbid_drops_guard"}},
      {"ARepeatFindsItsConditionsFalse", a_repeat_finds_its_conditions_false, {}, {"refusal_hides_id"}},
      {"ARepeatOvertakesTheCommitOfItsFirstTry",
       a_repeat_overtakes_the_commit_of_its_first_try,
       kLongLog,
       {"look_past_check"}},
      {"ACounterIsErasedAfterAnUnknownAddition",
       a_counter_is_erased_after_an_unknown_addition<TESSERA_COUNTER_DELETE>,
       {},
       {"erase_drops_tags"}},
      {"ACountersPrefixIsDeletedAfterAnUnknownAddition",
       a_counter_is_erased_after_an_unknown_addition<TESSERA_DELETE_PREFIX>,
       {},
       {"prefix_drops_tags"}},
      {"AClientErasesItsOwnUnknownAddition", a_client_erases_its_own_unknown_addition<false>, {}, {}},
      {"AClientErasesAnAdditionThatNeverLands",
       a_client_erases_its_own_unknown_addition<true>,
       {},
       {"erase_spares_tally"}},
      {"AFrozenTradeOutlastsItsId", a_frozen_trade_outlasts_its_id, {}, {"each_write_is_young"}},
      {"AnAnchorIsGivenUpAfterEachMessage",
       an_anchor_is_given_up_after_each_message,
       {.servers = 10, .slots = 256, .log_bytes = 64 * kKiB, .groups = 2, .shards = 2},
       {"lost_anchor_is_abort", "intent_ignores_losses"}},
      {"AReadFollowsAnUnknownCommit",
       raced<a_read_follows_an_unknown_commit<false>, 3>,
       kTwoGroups,
       {"get_overtakes_unknown"}},
      {"ASnapshotFollowsAnUnknownCommit",
       raced<a_read_follows_an_unknown_commit<true>, 3>,
       kTwoGroups,
       {"get_overtakes_unknown"}},
      {"ABatchIsRefusedAfterAnUnknownPut",
       a_batch_is_refused_after_an_unknown_put,
       kLargeChunks,
       {"refusal_overtakes_abandoned"}},
      {"ACounterIsErasedBesideAnotherKindOfKey",
       a_counter_is_erased_beside_another_kind_of_key,
       {},
       {"erase_takes_any_key"}},
      {"ACounterIsErasedInAFullCluster",
       a_counter_is_erased_in_a_full_cluster,
       {.slots = 1024, .region_bytes = 256 * kKiB}},
      {"AnEraseFailsBesideAnAddition", an_erase_fails_beside_an_addition, {}, {"erase_drops_live_additions"}},
      {"AGetWhoseClockIsAheadMeetsACheckingTrade",
       a_get_whose_clock_is_ahead_meets_a_checking_trade,
       kTwoGroups,
       {"missed_commit_by_the_clock"}},
      {"GetsMeetACheckingTradeWithNoKeeper",
       raced<gets_meet_a_checking_trade_with_no_keeper<true>, 3>,
       kLongLog,
       {"commit_after_its_time", "get_passes_a_claimed_commit"}},
      {"GetsMeetAStoppedCommitWithNoKeeper",
       gets_meet_a_checking_trade_with_no_keeper<false>,
       kLongLog,
       {},
       "no get waits for an owner that stopped in its commit"},
      {"ACommitIsHeldUpPastAnExpiryWithNoKeeper",
       a_commit_is_held_up_past_an_expiry_with_no_keeper,
       kLongLog,
       {"get_passes_an_old_commit"}},
      {"TradesWaitForASilentGroup", trades_wait_for_a_silent_group, kTwoGroups, {"steps_stay_charged"}},
      {"AnUnknownCommitsAnchorIsLostForAWhile",
       an_unknown_commits_anchor_is_lost_for_a_while,
       {.servers = 10, .log_bytes = 64 * kKiB, .log_unit_bytes = 2 * kKiB, .groups = 2, .shards = 2},
       {"passing_loss_ends_doubt"}},
      {"LargeFetchesWaitForASilentGroup",
       large_fetches_wait_for_a_silent_group,
       {.servers = 10,
        .log_bytes = 512 * kKiB,
        .log_unit_bytes = 4 * kKiB,
        .max_value_bytes = 9 * kKiB,
        .groups = 2,
        .shards = 2,
        .extent_bytes = 32 * kKiB,
        .region_bytes = 4 * kMiB},
       {"one_line_for_fetches"}},
  };
}

}  // namespace tessera::sim
