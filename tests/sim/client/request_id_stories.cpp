// Request ids and the tags of counters, also through outages that are longer than they last.
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

Request purchase() {
  return {.op = TESSERA_INCREMENT, .key = "gold", .delta = 50, .id = "order", .timeout = 1h};
}
// It leaves a record that holds only its id, and that has an expiry of its own.
Request removal() { return {.op = TESSERA_DELETE, .key = "gift", .id = "opened", .timeout = 1h}; }

Answer call(Stage& stage, ClientProcess& client, Request request) {
  return stage.finish(stage.start(client, std::move(request)));
}

// The first drops any id that has run out, and the second hides the record before it.
void bet_twice(Stage& stage) {
  ClientProcess& bo = stage.client();
  for (int bets = 0; bets < 2; ++bets) call(stage, bo, {.op = TESSERA_INCREMENT, .key = "gold", .delta = 1});
}

// The keeper pauses too, so that it does nothing about the client and the time passes quickly.
void pause_for(Stage& stage, Process& client, Duration time) {
  for (Machine* machine : {&client.machine, &stage.keeper().machine}) machine->pause();
  stage.world.run_for(time);
  stage.renew_stamps();
  for (Machine* machine : {&client.machine, &stage.keeper().machine}) machine->resume();
}

std::array<Stage::Pending, 2> hold_up_two_writes(Stage& stage, Duration time) {
  ClientProcess& ann = stage.client();
  stage.put(stage.client(), "gift", "box");
  const uint64_t messages = ann.stats().messages;
  const std::array writes{stage.start(ann, purchase()), stage.start(ann, removal())};
  while (ann.stats().messages == messages) stage.world.run_for(5us);
  pause_for(stage, ann, time);
  return writes;
}

void patient_writes_keep_their_ids(Stage& stage) {
  for (const auto& write : hold_up_two_writes(stage, 170s))
    expect(stage.finish(write).status == TESSERA_OK, "the write is applied");
  stage.until_folded();
  ClientProcess& bo = stage.client();
  pause_for(stage, bo, 14min);
  for (const Request& request : {purchase(), removal()})
    expect(call(stage, bo, request).repeated, "an id counts from when its write was applied");
}

void writes_outwait_their_ids(Stage& stage) {
  for (const auto& write : hold_up_two_writes(stage, 16min))
    expect(stage.finish(write).status == TESSERA_UNKNOWN, "the write cannot tell whether it is a repeat");
  stage.expect_value("gold", "");
  stage.expect_value("gift", "box");
}

void an_insert_is_held_up_after_its_plan(Stage& stage) {
  ClientProcess& ann = stage.client("ann", 1h);
  const auto pending = stage.start(ann, purchase());
  for (int step = 0; step < 2; ++step) stage.until_sends(ann, stage.home());
  pause_for(stage, ann, 16min);
  expect(stage.finish(pending).status == TESSERA_UNKNOWN, "the key may have come and gone meanwhile");
  stage.expect_value("gold", "");
}

// It is held up between its plan and its record.
void a_patient_insert_keeps_its_id(Stage& stage) {
  ClientProcess& ann = stage.client("ann", 1h);
  const auto pending = stage.start(ann, purchase());
  for (int step = 0; step < 2; ++step) stage.until_sends(ann, stage.home());
  pause_for(stage, ann, 170s);
  expect(stage.finish(pending).status == TESSERA_OK, "the write is applied");
  stage.until_folded();
  ClientProcess& bo = stage.client();
  pause_for(stage, bo, 14min);
  expect(call(stage, bo, purchase()).repeated, "an id counts from when its write was applied");
}

// Either Bo's machine is cut off, or it is a virtual one whose monotonic clock misses a pause.
void a_repeat_is_held_up(Stage& stage) {
  stage.must_reach("attempt outlasted its id");
  ClientProcess& bo = stage.client();
  call(stage, stage.client(), purchase());
  pause_for(stage, bo, 9min);
  stage.get(bo, "gold");
  for (const ServerProcess& server : stage.servers) stage.hold(bo, server);
  const auto repeat = stage.start(bo, purchase());
  stage.world.run_for(1s);
  stage.ledger.clocks_drift = true;
  if (stage.world.dice.below(2) == 0) bo.machine.set_clock_rate(0.01);
  pause_for(stage, bo, 7min);
  bo.machine.set_clock_rate(1);
  bet_twice(stage);
  for (const ServerProcess& server : stage.servers) stage.release(bo, server);
  expect(stage.finish(repeat).status == TESSERA_UNKNOWN, "the repeat cannot tell that it is one");
  stage.expect_value("gold", "52");
}

void a_held_up_repeat_finds_its_id(Stage& stage) {
  ClientProcess& bo = stage.client();
  call(stage, stage.client(), purchase());
  const auto repeat = stage.start(bo, purchase());
  stage.until_sends(bo, stage.home());
  pause_for(stage, bo, 8min);
  expect(stage.finish(repeat).repeated, "an old attempt that finds its id says so");
}

void a_writer_pauses_before_its_publish(Stage& stage) {
  ClientProcess& ann = stage.client("ann", 1h);
  const auto pending = stage.start(ann, purchase());
  stage.until_sends(ann, stage.home());
  stage.until_sends(ann, stage.home());
  stage.until_sends(ann, stage.standby());
  stage.keeper().machine.pause();
  pause_for(stage, ann, 16min);
  stage.world.run_for(100ms);
  stage.keeper().machine.resume();
  stage.finish(pending);
  bet_twice(stage);
  call(stage, stage.client(), purchase());
  stage.expect_value("gold", "52");
}

// Ann's record is logged, and the failover that applies it comes 16 minutes later. She is still paused then.
Stage::Pending replay_late(Stage& stage, ClientProcess& ann, Request write) {
  const auto pending = stage.start(ann, std::move(write));
  stage.until_probe("logged");
  stage.home().kill();
  ann.machine.pause();
  pause_for(stage, ann, 16min);
  stage.until_failover();
  return pending;
}

void a_late_replay_applies_a_purchase(Stage& stage) {
  ClientProcess& ann = stage.client("ann");
  const auto pending = replay_late(stage, ann, purchase());
  ann.machine.resume();
  const Answer first = stage.finish(pending);
  expect(first.status == TESSERA_OK, "the purchase is applied");
  stage.world.run_for(10min);
  const Answer repeat = call(stage, stage.client(), purchase());
  expect(repeat.repeated && repeat.version.number == first.version.number,
         "the key has kept the id for ten minutes, and its version");
}

void a_late_replay_applies_a_dead_clients_purchase(Stage& stage) {
  ClientProcess& ann = stage.client("ann");
  replay_late(stage, ann, purchase());
  ann.kill();
  ann.machine.resume();
  bet_twice(stage);
  ClientProcess& bo = stage.client();
  pause_for(stage, bo, 10min);
  expect(call(stage, bo, purchase()).repeated, "the id counts from the replay");
  stage.expect_value("gold", "52");
}

void a_late_replay_applies_a_delete(Stage& stage) {
  ClientProcess& ann = stage.client("gift");
  const auto pending = replay_late(stage, ann, removal());
  ann.machine.resume();
  const Answer first = stage.finish(pending);
  // The keeper meets the record, whose own expiry has passed.
  stage.until_folded();
  stage.world.run_for(10s);
  stage.put(ann, "gift", "another");
  expect(first.status == TESSERA_OK && call(stage, ann, removal()).repeated, "the delete is applied once");
}

void a_late_replay_is_hidden(Stage& stage) {
  ClientProcess& ann = stage.client("ann");
  const auto pending = replay_late(stage, ann, purchase());
  bet_twice(stage);
  ann.machine.resume();
  const Answer first = stage.finish(pending);
  expect(first.status == TESSERA_OK && !first.repeated, "she finds her own mark");
  stage.expect_value("gold", "52");
}

// The key has forgotten her id by the time that she learns of the failover.
void a_hidden_write_outlasts_its_id(Stage& stage) {
  ClientProcess& ann = stage.client("ann");
  const auto pending = replay_late(stage, ann, purchase());
  pause_for(stage, ann, 16min);
  bet_twice(stage);
  ann.machine.resume();
  expect(stage.finish(pending).status == TESSERA_UNKNOWN, "she does not run it again");
  stage.expect_value("gold", "52");
}

// Each order is sent by two clients within ten minutes. At some step of theirs everything stops for longer
// than an id lasts, the home may die, and the machines return in any order.
void everything_stops_at_any_step(Stage& stage) {
  Dice& dice = stage.world.dice;
  const auto order = [&](uint64_t number) {
    Request request = purchase();
    request.key = fmt::format("gold{}", number % 2);
    request.id = fmt::format("order{}", number);
    request.delta = int64_t{1} << (4 * number);
    return request;
  };
  std::vector<ClientProcess*> games(4);
  for (size_t game = 0; game < games.size(); ++game)
    games[game] = &stage.client(fmt::format("game{}", game), dice.pick<Duration>({1s, 1h}));
  std::vector<Stage::Pending> pending;
  for (uint64_t number = 0; number < 6; ++number) {
    for (int attempt = 0; attempt < 2; ++attempt) {
      pending.push_back(stage.start(*dice.among(games), order(number)));
      stage.world.run_for(dice.any_scale(1us, 500us));
    }
  }
  ServerProcess& home = stage.home();
  if (dice.one_in(2)) home.kill();
  std::vector<Machine*> paused{&stage.keeper().machine};
  for (ClientProcess* game : games) paused.push_back(&game->machine);
  for (Machine* machine : paused) machine->pause();
  stage.world.run_for(dice.pick<Duration>({2min, 4min, 14min, 16min, 40min}));
  if (!home.running()) home.start();
  while (!paused.empty()) {
    std::swap(dice.among(paused), paused.back());
    paused.back()->resume();
    paused.pop_back();
    stage.world.run_for(dice.any_scale(10us, 2s));
    // These drop the ids that have run out.
    if (stage.keeper().machine.paused()) continue;
    ClientProcess& other = stage.client();
    for (const char* key : {"gold0", "gold1", "gold0", "gold1"})
      call(stage, other, {.op = TESSERA_INCREMENT, .key = key, .delta = int64_t{1} << 32, .timeout = 1min});
  }
  for (const Stage::Pending& each : pending) stage.finish(each);
}

// The function declines while the player cannot pay, and writes once he can.
Request sale(tessera_action action, std::string key) {
  return {.op = TESSERA_UPDATE, .key = std::move(key), .value = "sold", .id = "order", .action = action};
}

// The checker knows no declined ids. To it one attempt kept the value, and the other was never applied.
void explain_declines_to_the_checker(Stage& stage, const std::string& key) {
  for (checker::Operation& each : stage.ledger.history[key]) {
    if (each.action == TESSERA_DECLINE) each.action = TESSERA_KEEP;
    if (each.action == TESSERA_WRITE && each.status == TESSERA_CONFLICT) each.status = TESSERA_UNAVAILABLE;
  }
}

// Ann's attempt is held up, so Bo makes it again, and tells the player that it was declined. The key either
// has a value or is absent, and what it remembers must outlast a failover and a plain put.
void a_late_attempt_meets_its_declined_id(Stage& stage) {
  ClientProcess& ann = stage.client("ann", 1h);
  ClientProcess& bo = stage.client();
  const tessera_version before = stage.put(bo, "wallet", "poor").version;
  const std::array<std::string, 2> keys{"wallet", "no wallet"};
  for (const ServerProcess& server : stage.servers) stage.hold(ann, server);
  std::vector<Stage::Pending> late;
  for (const std::string& key : keys) {
    late.push_back(stage.start(ann, sale(TESSERA_WRITE, key)));
    expect(call(stage, bo, sale(TESSERA_DECLINE, key)).status == TESSERA_CONFLICT, "the sale is declined");
  }
  stage.home().kill();
  stage.until_failover();
  expect(stage.get(bo, keys[0]).version.number == before.number &&
             stage.get(bo, keys[1]).status == TESSERA_ABSENT,
         "users see no change");
  for (const std::string& key : keys) stage.put(bo, key, "rich");
  for (const ServerProcess& server : stage.servers) stage.release(ann, server);
  for (const Stage::Pending& attempt : late)
    expect(stage.finish(attempt).status == TESSERA_CONFLICT, "the answer that it was declined stands");
  for (const std::string& key : keys) {
    stage.expect_value(key, "rich");
    explain_declines_to_the_checker(stage, key);
  }
}

tessera_request addition(uint32_t timeout_ms = 0) {
  tessera_request request = step(TESSERA_COUNTER_ADD, "kills");
  request.delta = 1;
  request.timeout_ms = timeout_ms;
  return request;
}

int64_t read_counter(Stage& stage, ClientProcess& reader) {
  std::optional<int64_t> sum;
  reader.submit_raw(step(TESSERA_COUNTER_GET, "kills"),
                    [&](const tessera_result& result) { sum = result.counter; });
  stage.await("the counter is read", [&] { return sum.has_value(); });
  return sum.value_or(0);
}

// The last of so many messages is held up until the addition has ended, and then for `longer`.
Answer add_too_late(Stage& stage, Trader& adder, int messages, Duration longer = {}) {
  const auto pending = adder.submit(addition(50));
  adder.until_messages(messages);
  adder.freeze();
  Answer answer = stage.finish(pending);
  stage.world.run_for(longer);
  adder.thaw();
  stage.world.run_for(5ms);
  return answer;
}

void the_next_addition_completes_one_in_doubt(Stage& stage) {
  stage.must_reach("addition in doubt was counted");
  Trader adder(stage);
  ClientProcess& reader = stage.client();
  int64_t due = 0;
  for (int messages = 1; messages <= 6; ++messages) {
    due += add_too_late(stage, adder, messages).status == TESSERA_UNAVAILABLE ? 1 : 2;
    expect(adder.call(addition()).status == TESSERA_OK, "the next addition is applied");
    expect(read_counter(stage, reader) == due, "each addition is counted once");
  }
}

void a_read_completes_an_addition_in_doubt(Stage& stage) {
  Trader adder(stage);
  for (int messages = 1; messages <= 6; ++messages) {
    const auto pending = adder.submit(addition(50));
    adder.until_messages(messages);
    adder.freeze();
    stage.finish(pending);
    stage.network.break_connection(adder.machine, 0ms);
    adder.thaw();
    const int64_t before = adder.call(step(TESSERA_COUNTER_GET, "kills")).counter;
    adder.call(addition());
    expect(adder.call(step(TESSERA_COUNTER_GET, "kills")).counter == before + 1,
           "nothing unknown lands after the read");
  }
}

// Another writer would drop the tag, as the put does.
void an_addition_in_doubt_outlasts_its_tag(Stage& stage) {
  Trader adder(stage);
  Trader other(stage);
  ClientProcess& reader = stage.client();
  int64_t sum = 0;
  for (int tries = 0, in_doubt = 0; in_doubt == 0; ++tries) {
    expect(tries < 200, "some addition is counted and ends as unknown");
    adder.call(addition());
    sum = read_counter(stage, reader) + 1;
    const auto messages = static_cast<int>(stage.world.dice.between(1, 6));
    // The addition's write may outlast its answer, and must not learn its fate either.
    in_doubt = add_too_late(stage, adder, messages, 20ms).status == TESSERA_UNKNOWN &&
                       read_counter(stage, reader) == sum
                   ? 1
                   : 0;
  }
  // These pause, so that the time passes quickly.
  const std::array paused{&adder.machine, &other.machine, &reader.machine, &stage.keeper().machine};
  for (Machine* machine : paused) machine->pause();
  stage.world.run_for(16min);
  stage.renew_stamps();
  for (Machine* machine : paused) machine->resume();
  for (int part = 0; part < 256; ++part) {
    const std::string key = fmt::format("kills#{}", part);
    if (const std::string value = other.get(key); !value.empty())
      other.call(step(TESSERA_PUT, key, value.substr(0, 16)));
  }
  expect(adder.call(addition()).status == TESSERA_OK, "the next addition is applied");
  expect(read_counter(stage, reader) == sum + 1, "the old addition is not counted again");
}

}  // namespace

std::vector<Story> request_id_stories() {
  return {
      {"TheNextAdditionCompletesOneInDoubt",
       the_next_addition_completes_one_in_doubt,
       kLongLog,
       {"counter_ignores_tag"}},
      {"AReadCompletesAnAdditionInDoubt",
       a_read_completes_an_addition_in_doubt,
       kLongLog,
       {"read_leaves_additions"}},
      {"AnAdditionInDoubtOutlastsItsTag",
       an_addition_in_doubt_outlasts_its_tag,
       kLongLog,
       {"counter_trusts_old_tag"}},
      {"PatientWritesKeepTheirIds", patient_writes_keep_their_ids, {}},
      {"APatientInsertKeepsItsId", a_patient_insert_keeps_its_id, {}, {"ids_from_begin"}},
      {"WritesOutwaitTheirIds", writes_outwait_their_ids, {}},
      {"AnInsertIsHeldUpAfterItsPlan", an_insert_is_held_up_after_its_plan, {}, {"old_plans_stand"}},
      {"ARepeatIsHeldUp", a_repeat_is_held_up, {}, {"trust_old_ids"}},
      {"AHeldUpRepeatFindsItsId", a_held_up_repeat_finds_its_id, {}},
      {"AWriterPausesBeforeItsPublish",
       a_writer_pauses_before_its_publish,
       {},
       {"old_records_are_published"}},
      {"ALateReplayAppliesAPurchase", a_late_replay_applies_a_purchase, {}, {"replay_leaves_ids"}},
      {"ALateReplayAppliesADeadClientsPurchase",
       a_late_replay_applies_a_dead_clients_purchase,
       {},
       {"replay_leaves_ids"}},
      {"ALateReplayAppliesADelete", a_late_replay_applies_a_delete, {}, {"replay_leaves_ids"}},
      {"ALateReplayIsHidden", a_late_replay_is_hidden, {}},
      {"AHiddenWriteOutlastsItsId", a_hidden_write_outlasts_its_id, {}, {"trust_old_ids"}},
      {"EverythingStopsAtAnyStep", everything_stops_at_any_step, {}, {}},
      {"ALateAttemptMeetsItsDeclinedId",
       a_late_attempt_meets_its_declined_id,
       {},
       {"decline_is_not_stored", "declined_id_applies"}},
  };
}

}  // namespace tessera::sim
