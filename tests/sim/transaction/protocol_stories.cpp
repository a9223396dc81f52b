// Owners that die or freeze at each step, and what others make of the intents and decisions that they leave.
#include "sim/races.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

// The third key is only checked.
Steps prepare_with_check(Trader& trader) {
  Steps steps = trader.prepare({"anchor", "other", "checked"});
  steps.back().op = TESSERA_GET;
  return steps;
}

void an_owner_dies_after_each_message(Stage& stage) {
  stage.must_reach("decision collected for its owner");
  Trader rival(stage);
  Trader owner(stage);
  std::set<std::string> endings;
  for (const bool with_check : {false, true}) {
    for (int messages = 1, died_early = 1; died_early != 0; ++messages) {
      const auto answer = owner.submit(with_check ? prepare_with_check(rival) : rival.prepare());
      died_early = owner.until_messages(messages) ? 1 : 0;
      owner.kill();
      stage.world.run_for(1ms);

      const Duration start = stage.world.now();
      expect(rival.call(refused_put("other")).status == TESSERA_CONFLICT, "the key keeps a value");
      const std::string other = rival.get("other");
      expect(other == rival.get("anchor"), "a transaction is whole");
      expect(rival.call(rival.prepare()).status == TESSERA_OK, "the rival commits");
      expect(stage.world.now() - start < 250ms, "a dead client holds nobody up for 250 ms");
      expect(!answer->has_value() || other == "new", "an answered transaction stays");
      endings.insert(other);
      owner.reopen();
    }
  }
  expect(endings.size() == 2, "the owner died both before and after its commit");
  stage.world.run_for(kAbandonedAfterMs * 1ms);
  rival.call(rival.prepare());
  stage.await("the rival has removed what was left", [&] { return !has_guard(stage); });
}

void keepers_clear_up_after_a_dead_owner(Stage& stage) {
  stage.must_reach("keeper swept for a dead client");
  Trader owner(stage);
  int trades = 0;
  for (bool died_early = true; died_early; owner.reopen()) {
    ++trades;
    owner.submit(count_both(fmt::format("a{}", trades), fmt::format("b{}", trades)));
    died_early = owner.until_messages(trades);
    owner.kill();
  }
  stage.world.run_for(10s);
  expect(!has_guard(stage), "nothing is left, although no client has asked for the keys");
  for (int trade = 1; trade <= trades; ++trade)
    expect(owner.get(fmt::format("a{}", trade)) == owner.get(fmt::format("b{}", trade)),
           "each trade is whole");
}

void an_owner_freezes_after_each_message(Stage& stage) {
  stage.must_reach("get met a committed intent");
  Trader rival(stage);
  Trader owner(stage);
  for (const bool trades : {false, true}) {
    for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
      const auto answer = owner.submit(rival.prepare());
      froze_early = owner.until_messages(messages) ? 1 : 0;
      owner.freeze();
      const Duration start = stage.world.now();
      const Answer before = rival.call(step(TESSERA_GET, "other"));
      expect(before.value == rival.get("anchor"), "a transaction is whole");
      const tessera_request take = step(TESSERA_PUT, "other", "mine", before.version);
      if (trades) {
        rival.commit_and_die({rival.prepare({"third"}).front(), take});
      } else {
        expect(rival.call(take).status == TESSERA_OK, "the rival gets the key");
      }
      expect(stage.world.now() - start < 250ms, "a frozen client holds nobody up for 250 ms");
      owner.thaw();
      const bool applied = stage.finish(answer).status == TESSERA_OK;
      stage.world.run_for(50ms);
      expect(applied == (before.value == "new"), "one of two writers of a version wins");
      expect(rival.get("anchor") == before.value, "the owner is told what happened");
      expect(rival.get("other") == "mine", "a late finish or undo replaces nothing");
    }
  }
}

// The transaction comes before the rival's put, which comes before the get.
void an_owner_reads_its_anchor_as_it_commits(Stage& stage) {
  stage.must_reach("get waited for a transaction");
  Trader rival(stage);
  Trader owner(stage);
  // Such a get reads the record a round after the slot, and the commit can end in between.
  tessera_request get = step(TESSERA_GET, "anchor");
  get.if_changed = 1;
  int commits = 0;
  for (int held_after = 1; held_after <= 16; ++held_after) {
    for (int get_after = 0; get_after <= 4; ++get_after) {
      const auto answer = owner.submit(prepare_with_check(rival));
      owner.until_messages(held_after);
      owner.freeze();
      rival.call(step(TESSERA_PUT, "checked", "mine"));
      owner.thaw();
      owner.until_messages(get_after);
      const std::string anchor = owner.call(get).value;
      const bool applied = stage.finish(answer).status == TESSERA_OK;
      expect(!applied || held_after > 1, "a key that changed first stops the transaction");
      expect(anchor == (applied ? "new" : "old"), "a get sees a transaction whose checks came before it");
      commits += applied ? 1 : 0;
      stage.world.run_for(20ms);
    }
  }
  expect(commits > 0, "some checks came before the rival's put");
}

// The ticket is the version of a value that is still in another transaction's intent.
void a_fenced_ticket_outlasts_a_finish(Stage& stage) {
  Trader rival(stage);
  Trader owner(stage);
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    const tessera_version unsold = rival.call(step(TESSERA_PUT, "sword", "unsold")).version;
    rival.commit_and_die({step(TESSERA_PUT, "first", "new"), step(TESSERA_PUT, "anchor", "old")});
    const tessera_version ticket = rival.call(step(TESSERA_GET, "anchor")).version;
    const auto answer = owner.submit(
        {step(TESSERA_PUT, "anchor", "new", ticket), step(TESSERA_PUT, "sword", "owner", unsold)});
    froze_early = owner.until_messages(messages) ? 1 : 0;
    owner.freeze();
    const bool taken = rival.call(step(TESSERA_PUT, "sword", "rival", unsold)).status == TESSERA_OK;
    rival.call(refused_put("anchor"));
    owner.thaw();
    expect(taken != (stage.finish(answer).status == TESSERA_OK), "the sword is sold once");
    stage.world.run_for(50ms);
  }
}

// The owner loses two races, and so takes locks. It then freezes, and a rival commits over one of them.
void a_lock_is_lost_before_its_rewrite(Stage& stage) {
  stage.must_reach("transaction read under locks");
  Trader rival(stage);
  rival.prepare();
  struct Game {
    Trader owner;
    int runs = 0;
  } game{Trader(stage)};
  // Each of the first three runs leaves the owner frozen. The fourth gives up.
  const auto function = [](void* context, tessera_item* const* items, size_t count) {
    Game& played = *static_cast<Game*>(context);
    if (++played.runs > 3) return TESSERA_KEEP;
    played.owner.freeze();
    for (tessera_item* item : std::span(items, count)) {
      item->action = TESSERA_WRITE;
      item->value = {"owner", 5};
    }
    return TESSERA_WRITE;
  };
  const auto answer = game.owner.submit({step(TESSERA_GET, "anchor"), step(TESSERA_GET, "other")},
                                        {.update_context = &game, .transaction = function});
  for (int run = 1; run <= 3; ++run) {
    stage.await("the function has run", [&] { return game.runs == run; });
    if (run < 3) {
      rival.call(step(TESSERA_PUT, "other", "changed"));
    } else {
      rival.commit_and_die({step(TESSERA_PUT, "first", "new"), step(TESSERA_PUT, "other", "new")});
    }
    game.owner.thaw();
  }
  expect(stage.finish(answer).status == TESSERA_CONFLICT, "the owner does not commit");
  expect(rival.get("other") == "new", "the rival's transaction stays whole");
}

// A sword goes from one key to another and back, and is always in one of them. Each of the reader's reads
// comes just when its key is empty.
void a_snapshot_keeps_missing_a_moving_value(Stage& stage) {
  Trader mover(stage);
  Trader reader(stage);
  const std::array keys{key_in(stage, 0, "bag"), key_in(stage, 1, "bag")};
  const auto move_to = [&](uint32_t shard) {
    mover.call(step(TESSERA_PUT, keys.at(shard), "sword"));
    mover.call(step(TESSERA_DELETE, keys.at(1 - shard)));
  };
  move_to(1);
  for (const std::string& key : keys) reader.get(key);
  stage.hold(reader, copy_of(stage, 1));
  const auto answer = reader.submit({step(TESSERA_GET, keys[0]), step(TESSERA_GET, keys[1])});
  for (const uint32_t shard : {0, 1}) {
    stage.world.run_for(25ms);
    move_to(shard);
    if (shard == 0) stage.hold(reader, copy_of(stage, 0));
    stage.release(reader, copy_of(stage, 1 - shard));
  }
  expect(stage.finish(answer).value == "sword", "a snapshot finds the sword once");
}

void a_decision_is_collected_before_a_get_reads_it(Stage& stage) {
  stage.must_reach("get met the intent of an ended attempt");
  Trader owner(stage);
  Trader reader(stage);
  const std::array keys{key_in(stage, 0, "anchor"), key_in(stage, 1, "other")};
  owner.call(reader.prepare({keys[0], keys[1]}));
  owner.freeze();
  stage.hold(reader, copy_of(stage, 0));
  const auto answer = reader.submit(step(TESSERA_GET, keys[1]));
  stage.world.run_for(5ms);
  owner.thaw();
  stage.await("the decision is collected", [&] { return !has_guard(stage); });
  stage.release(reader, copy_of(stage, 0));
  expect(stage.finish(answer).value == "new", "a get sees a transaction that was answered before it");
}

// First its owner cannot reach the other key. Then that key seems lost to a client that sweeps the anchor.
void a_decision_stays_while_an_intent_is_out_of_reach(Stage& stage) {
  Trader owner(stage);
  const std::array keys{key_in(stage, 0, "anchor"), key_in(stage, 1, "other")};
  owner.call(owner.prepare({keys[0], keys[1]}));
  stage.hold(owner, copy_of(stage, 1));
  stage.world.run_for(11s);
  owner.kill();
  Trader sweeper(stage);
  const std::array copies{&copy_of(stage, 1), &copy_of(stage, 1, 1)};
  for (ServerProcess* server : copies) server->machine.pause();
  sweeper.get(keys[0]);
  stage.world.run_for(8s);
  for (ServerProcess* server : copies) server->machine.resume();
  stage.await_whole();
  expect(sweeper.get(keys[1]) == "new", "an answered transaction stays");
}

// Each round trip begins with messages that leave at one instant.
void a_lone_trade_takes_six_round_trips(Stage& stage) {
  Trader owner(stage);
  const Steps steps = Trader(stage).prepare();
  owner.call({step(TESSERA_GET, "anchor"), step(TESSERA_GET, "other")});
  std::set<Duration> instants;
  stage.network.on_send = [&](const Machine& from, const Machine&, Bytes) {
    if (&from == &owner.machine) instants.insert(stage.world.now());
  };
  const Answer answer = owner.call(steps);
  stage.network.on_send = nullptr;
  instants.erase(stage.world.now());
  expect(answer.status == TESSERA_OK && instants.size() <= 6,
         fmt::format("a trade takes six round trips, and not {}", instants.size()));
}

tessera_request with(tessera_condition condition, tessera_request request) {
  request.condition = condition;
  return request;
}

void put_for(Trader& trader, Bytes key, Duration life) {
  tessera_request put = step(TESSERA_PUT, key, "old");
  put.expiry = TESSERA_EXPIRY_AFTER;
  put.expiry_ms = life / 1ms;
  trader.call(put);
}

void two_keys_expire_after_each_message(Stage& stage) {
  stage.must_reach("value expired under an intent");
  Trader owner(stage);
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    put_for(owner, "offer", 100ms);
    put_for(owner, "ban", 150ms);
    const auto answer = owner.submit({with(TESSERA_IF_PRESENT, step(TESSERA_PUT, "offer", "sold")),
                                      with(TESSERA_IF_ABSENT, step(TESSERA_GET, "ban"))});
    froze_early = owner.until_messages(messages) ? 1 : 0;
    owner.freeze();
    stage.world.run_for(200ms);
    owner.thaw();
    expect(stage.finish(answer).status == TESSERA_CONFLICT, "its conditions were never both true");
  }
}

void a_get_follows_an_expiry_after_each_message(Stage& stage) {
  Trader reader(stage);
  Trader owner(stage);
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    owner.prepare({"prize"});
    put_for(owner, "offer", 100ms);
    const auto answer = owner.submit(
        {step(TESSERA_PUT, "prize", "won"), with(TESSERA_IF_PRESENT, step(TESSERA_GET, "offer"))});
    froze_early = owner.until_messages(messages) ? 1 : 0;
    owner.freeze();
    stage.world.run_for(200ms);
    const bool won = reader.get("prize") == "won";
    owner.thaw();
    expect(stage.finish(answer).status == (won ? TESSERA_OK : TESSERA_CONFLICT),
           "it takes effect before the offer expires, or never");
  }
}

void a_value_expires_under_an_intent(Stage& stage) {
  stage.must_reach("get waited for a transaction");
  Steps steps{step(TESSERA_PUT, "anchor", "new"), step(TESSERA_PUT, "other", "new"),
              step(TESSERA_PUT, "lasting", "new")};
  for (const size_t brief : {0, 1}) {
    steps[brief].expiry = TESSERA_EXPIRY_AFTER;
    steps[brief].expiry_ms = 100;
  }
  Trader reader(stage);
  reader.commit_and_die(steps);
  expect(reader.get("anchor") == "new" && reader.get("other") == "new", "the values last for a while");
  stage.world.run_for(200ms);
  stage.until_folded();
  expect(reader.get("anchor").empty() && reader.get("other").empty(), "values expire in pending records");
  expect(reader.get("lasting") == "new", "the decision outlasts the anchor's value");
}

void an_inserts_intent_is_read(Stage& stage) {
  Trader reader(stage);
  reader.commit_and_die({step(TESSERA_PUT, "anchor", "new"), step(TESSERA_PUT, "other", "new")});
  expect(reader.get("other") == "new" && reader.scan("other") == "new", "a committed intent is seen");
  expect(has_guard(stage, 0, [](const Guard& guard) { return guard.intent.has_value(); }),
         "it was unfinished");
}

void a_get_if_changed_meets_an_intent(Stage& stage) {
  Trader reader(stage);
  const Steps steps = reader.prepare();
  Trader(stage).commit_and_die(steps);
  tessera_request poll = step(TESSERA_GET, "other");
  poll.if_changed = 1;
  poll.version = steps[1].version;
  expect(reader.call(poll).value == "new", "a poll sees a committed intent");
}

// The second put could go without reading the record, since the first has just written it.
void a_held_number_meets_a_decision(Stage& stage) {
  Trader rival(stage);
  Trader(stage).commit_and_die(rival.prepare());
  for (const tessera_op op : {TESSERA_PUT, TESSERA_PUT, TESSERA_DELETE})
    rival.call(step(op, "anchor", "mine"));
  expect(rival.get("other") == "new", "writes of the anchor carry its decision along");
}

// The second is submitted at each step of the first's way to the intent.
void writes_that_wait_keep_their_order(Stage& stage) {
  stage.must_reach("write waited for a transaction");
  Trader writer(stage);
  Trader owner(stage);
  for (int messages = 1; messages <= 6; ++messages) {
    // The writer's own finish then lies between the two.
    const auto trade = writer.submit(owner.prepare());
    stage.await("the key has an intent", [&] { return has_guard(stage); });
    writer.until_messages(messages);
    const auto first = writer.submit(step(TESSERA_PUT, "other", "first"));
    stage.finish(trade);
    writer.call(step(TESSERA_PUT, "other", "second"));
    stage.finish(first);
    expect(owner.get("other") == "second", "one client's writes of a key keep their order");
    stage.await("all is tidy", [&] { return !has_guard(stage); });
  }
}

void decisions_fill_an_anchor(Stage& stage) {
  stage.must_reach("transaction made room among decisions");
  Trader owner(stage);
  std::deque<std::string> keys;
  for (char letter = 'a'; letter < 'g'; ++letter) {
    keys.emplace_back(400, letter);
    owner.commit_and_die({step(TESSERA_PUT, "anchor", "new"), step(TESSERA_PUT, keys.back(), "new")});
  }
  expect(owner.call(step(TESSERA_PUT, "anchor", std::string(600, 'v'))).status == TESSERA_OK,
         "decisions keep no value out");
  for (const std::string& key : keys) expect(owner.get(key) == "new", "each transaction stays whole");
}

void trades_fill_a_cluster(Stage& stage) {
  Trader owner(stage);
  const std::string value(550, 'v');
  const auto call = [&](tessera_op op, int pair) {
    return owner.call({step(op, fmt::format("a{}", pair), value), step(op, fmt::format("b{}", pair), value)});
  };
  int pairs = 0;
  Answer answer;
  while ((answer = call(TESSERA_PUT, pairs)).status == TESSERA_OK) ++pairs;
  expect(answer.status == TESSERA_FULL, "a transaction is stored or refused as full: " + answer.message);
  expect(call(TESSERA_GET, pairs).value.empty() && call(TESSERA_GET, pairs - 1).value == value + value,
         "each is whole");
  expect(call(TESSERA_DELETE, 0).status == TESSERA_OK, "a full cluster takes one that only deletes");
  stage.await("the client is tidy", [&] { return owner.store().is_tidy(); });
  expect(!has_guard(stage), "no key stays locked");
}

void a_commit_gives_two_keys_one_life(Stage& stage) {
  Trader reader(stage);
  Trader owner(stage);
  Steps steps{step(TESSERA_PUT, "offer", "a"), step(TESSERA_PUT, "escrow", "b")};
  for (tessera_request& put : steps) {
    put.expiry = TESSERA_EXPIRY_AFTER;
    put.expiry_ms = 500;
  }
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    const auto answer = owner.submit(steps);
    froze_early = owner.until_messages(messages) ? 1 : 0;
    owner.freeze();
    stage.world.run_for(100ms);
    owner.thaw();
    expect(stage.finish(answer).status == TESSERA_OK, "the transaction commits");
    const auto look = [&] {
      return reader.call({step(TESSERA_GET, "offer"), step(TESSERA_GET, "escrow")}).value;
    };
    std::string seen = look();
    expect(seen == "ab", "both keys live for a while");
    for (; seen == "ab"; seen = look()) stage.world.run_for(20ms);
    expect(seen.empty(), "they expire together");
  }
}

void a_keeper_is_replaced_after_an_owner_has_died(Stage& stage) {
  Trader owner(stage);
  // A cleaning would meet the intent too, so it lies among records that all stay.
  for (int item = 0; item < 30; ++item) {
    if (item == 5) owner.commit_and_die(count_both());
    owner.call(step(TESSERA_PUT, std::to_string(item), std::string(400, 'v')));
  }
  stage.until_folded();
  stage.world.run_for(2s);
  stage.replace_keeper();
  expect(has_guard(stage), "the first keeper has left the story's intent");
  stage.world.run_for(45s);
  expect(!has_guard(stage), "the next one clears it up");
}

// The bidder's clock is ahead by less than its readings of the servers' can show.
void a_rival_expires_one_of_two_keys_first(Stage& stage) {
  Trader game(stage);
  Trader bidder(stage);
  bidder.machine.set_wall_error(1);
  const tessera_request bid = step(TESSERA_PUT, "offer", "bid", {1, 1});
  bidder.on_answer = [&](const Answer&) { bidder.submit(bid); };
  bidder.submit(bid);
  Steps pair{step(TESSERA_PUT, "offer", "a"), step(TESSERA_PUT, "escrow", "b")};
  for (int round = 0; round < 500; ++round) {
    const int64_t end_ms = game.store().latest_time_ms() + 10;
    for (tessera_request& put : pair) {
      put.expiry = TESSERA_EXPIRY_AT;
      put.expiry_ms = end_ms;
    }
    game.call(pair);
    while (game.store().latest_time_ms() <= end_ms)
      expect(game.call({step(TESSERA_GET, "offer"), step(TESSERA_GET, "escrow")}).value.size() != 1,
             "a snapshot has both keys or neither");
  }
}

void a_rivals_clock_is_far_ahead_of_two_keys_expiry(Stage& stage) {
  Trader game(stage);
  const std::string offer = key_in(stage, 0, "offer");
  const std::string escrow = key_in(stage, 1, "escrow");
  for (int form = 0; form < 3; ++form) {
    Trader bidder(stage);
    const int64_t end_ms = game.store().latest_time_ms() + 1500;
    for (const Bytes key : {offer, escrow}) {
      tessera_request put = step(TESSERA_PUT, key, "v");
      put.expiry = TESSERA_EXPIRY_AT;
      put.expiry_ms = end_ms;
      bidder.call(put);
    }
    const tessera_version version = game.call(step(TESSERA_GET, escrow)).version;
    let_clock_run_ahead(stage, bidder);
    stage.world.run_for((end_ms - 50 - game.store().latest_time_ms()) * 1ms);
    const Answer bid = bidder.call(step(TESSERA_DELETE, offer));
    expect(bid.status == TESSERA_ABSENT, "the bidder finds the offer expired");

    const tessera_request gone = with(TESSERA_IF_ABSENT, step(TESSERA_GET, offer));
    if (form == 0) {
      const Answer seen = game.call({step(TESSERA_GET, offer), step(TESSERA_GET, escrow)});
      expect(seen.status == TESSERA_OK && seen.value.empty(), "a snapshot has both keys or neither");
    } else {
      const tessera_request take = form == 1 ? with(TESSERA_IF_PRESENT, step(TESSERA_PUT, escrow, "mine"))
                                             : step(TESSERA_PUT, escrow, "mine", version);
      expect(game.call({take, gone}).status == TESSERA_CONFLICT, "no commit rests on just one of the keys");
    }
  }
}

// The offer outlasts the deadline by so much that the intents hide nothing. The commit is on its way for
// longer still.
void a_commit_is_held_up_past_an_expiry(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.open_chunk_ms = spec.tuning.fold_age_ms = 60'000; });
  Trader reader(stage);
  Trader owner(stage);
  Steps steps = owner.prepare({"anchor", "prize"});
  for (const Bytes key : {"offer", "poster"}) put_for(owner, key, 4s);
  steps.push_back(with(TESSERA_IF_PRESENT, step(TESSERA_GET, "offer")));
  owner.submit(steps, {.timeout_ms = 300});
  stage.await("the intents stand", [&] {
    return has_guard(stage, 0, [](const Guard& guard) { return guard.intent && guard.intent->changes; }) &&
           has_guard(stage, 0, [](const Guard& guard) { return guard.intent && !guard.intent->changes; });
  });
  stage.until_probe("logged");
  owner.freeze();
  stage.world.run_for(4500ms);
  expect(reader.get("poster").empty(), "the offer's time is over");
  const std::string seen = reader.get("prize");
  reader.freeze();
  owner.thaw();
  stage.world.run_for(100ms);
  reader.thaw();
  expect(reader.get("prize") == seen, "it takes effect before the offer expires, or never");
}

// The create is alone, or the anchor of a transaction, or another of its steps.
void a_cooldown_is_created_after_a_long_wait(Stage& stage) {
  Trader rival(stage);
  Trader game(stage);
  const std::string gold = key_in(stage, 1, "gold");
  for (int round = 0; round < 6; ++round) {
    const int form = round % 3;
    const std::string key = key_in(stage, 0, fmt::format("cooldown{}.", round));
    tessera_request create = with(TESSERA_IF_ABSENT, step(TESSERA_PUT, key, "taken"));
    create.expiry = TESSERA_EXPIRY_AFTER;
    create.expiry_ms = 300;
    const tessera_request pay = step(TESSERA_INCREMENT, gold);
    stage.hold(game, stage.home());
    const auto claim =
        form == 0 ? game.submit(create) : game.submit(form == 1 ? Steps{create, pay} : Steps{pay, create});
    stage.world.run_for(round < 3 ? 60ms : 500ms);
    stage.release(game, stage.home());
    expect(stage.finish(claim).status == TESSERA_OK, "the first claim wins");
    stage.world.run_for(270ms);
    expect(rival.call(create).status == TESSERA_CONFLICT,
           fmt::format("a claim of form {} keeps others out", form));
  }
}

template <bool kByFunction>
void a_commit_is_held_up_for_longer_than_its_life(Stage& stage) {
  Trader owner(stage);
  for (const uint32_t stalled : {0, 1}) {
    const std::array keys{key_in(stage, 0, fmt::format("boost{}.", stalled)), key_in(stage, 1, "gold")};
    Steps steps{step(TESSERA_PUT, keys[0], "on"), step(TESSERA_INCREMENT, keys[1])};
    steps[0].expiry = TESSERA_EXPIRY_AFTER;
    steps[0].expiry_ms = 400;
    tessera_request options{};
    if (kByFunction) {
      steps = {step(TESSERA_GET, keys[0]), step(TESSERA_GET, keys[1])};
      options.request_id = {keys[0].data(), keys[0].size()};  // That makes the first key the anchor.
      options.transaction = [](void* /*context*/, tessera_item* const* items, size_t count) {
        for (tessera_item* item : std::span(items, count)) {
          item->action = TESSERA_WRITE;
          item->value = {"on", 2};
        }
        items[0]->expires_at_ms = items[0]->latest_ms + 400;
        return TESSERA_WRITE;
      };
    }
    const auto answer = owner.submit(steps, options);
    // Either its commit or its intent is yet to be written.
    stage.await("the other shard has its part", [&] { return has_guard(stage, 1 - stalled); });
    stage.hold(owner, copy_of(stage, stalled));
    stage.world.run_for(500ms);
    stage.release(owner, copy_of(stage, stalled));
    expect(stage.finish(answer).status == TESSERA_OK, "the transaction commits");
    stage.world.run_for(250ms);
    expect(owner.get(keys[0]) == "on", "what was paid for has its life");
  }
}

}  // namespace

std::vector<Story> transaction_stories() {
  return {
      {"AnOwnerDiesAfterEachMessage", an_owner_dies_after_each_message, kQuickFolding},
      {"KeepersClearUpAfterADeadOwner", keepers_clear_up_after_a_dead_owner, kQuickFolding},
      {"AnOwnerFreezesAfterEachMessage",
       an_owner_freezes_after_each_message,
       kLongLog,
       {"put_over_intent", "intent_over_intent", "blind_commit", "blind_resolve", "fence_does_nothing",
        "get_ignores_decision"}},
      {"AnOwnerReadsItsAnchorAsItCommits",
       an_owner_reads_its_anchor_as_it_commits,
       kLongLog,
       {"commit_past_lock", "get_past_check", "checks_hide_nothing", "commit_unchecked"}},
      {"AFencedTicketOutlastsAFinish",
       a_fenced_ticket_outlasts_a_finish,
       kQuickFolding,
       {"finish_drops_fence", "ticket_of_intent"}},
      {"ALockIsLostBeforeItsRewrite", a_lock_is_lost_before_its_rewrite, {}, {"rewrite_lost_lock"}},
      {"ASnapshotKeepsMissingAMovingValue",
       a_snapshot_keeps_missing_a_moving_value,
       kTwoGroups,
       {"absent_by_value", "no_second_read"}},
      {"ADecisionIsCollectedBeforeAGetReadsIt",
       a_decision_is_collected_before_a_get_reads_it,
       kTwoGroups,
       {"get_trusts_abort"}},
      {"ADecisionStaysWhileAnIntentIsOutOfReach",
       a_decision_stays_while_an_intent_is_out_of_reach,
       // Nothing is folded, or a keeper would finish the intent.
       {.servers = 10, .fold_age_ms = 60'000, .log_bytes = 64 * kKiB, .groups = 2, .shards = 2},
       {"owner_collects_early", "sweep_collects_early"}},
      {"ALoneTradeTakesSixRoundTrips", a_lone_trade_takes_six_round_trips, {.log_unit_bytes = 1024}},
      {"TwoKeysExpireAfterEachMessage", two_keys_expire_after_each_message, kLongLog, {"expiry_key_by_key"}},
      {"AGetFollowsAnExpiryAfterEachMessage",
       a_get_follows_an_expiry_after_each_message,
       kLongLog,
       {"expiry_hides_nothing"}},
      {"AValueExpiresUnderAnIntent", a_value_expires_under_an_intent, kQuickFolding},
      {"AnInsertsIntentIsRead", an_inserts_intent_is_read, {}, {"ghost_is_absent"}},
      {"AGetIfChangedMeetsAnIntent", a_get_if_changed_meets_an_intent, {}},
      {"AHeldNumberMeetsADecision", a_held_number_meets_a_decision, {}, {"write_drops_decisions"}},
      {"WritesThatWaitKeepTheirOrder", writes_that_wait_keep_their_order, {}, {"write_overtakes_held"}},
      {"DecisionsFillAnAnchor", decisions_fill_an_anchor, {.k = 1, .log_bytes = 128 * kKiB}},
      {"TradesFillACluster", trades_fill_a_cluster, {.fold_age_ms = 200, .max_segments = 16}},
      {"ACommitGivesTwoKeysOneLife", a_commit_gives_two_keys_one_life, kLongLog, {"life_from_each_write"}},
      {"AKeeperIsReplacedAfterAnOwnerHasDied",
       raced<a_keeper_is_replaced_after_an_owner_has_died, 3>,
       kLongLog,
       {"keeper_forgets_intents"}},
      {"ARivalExpiresOneOfTwoKeysFirst", a_rival_expires_one_of_two_keys_first, kLongLog},
      {"ARivalsClockIsFarAheadOfTwoKeysExpiry",
       a_rivals_clock_is_far_ahead_of_two_keys_expiry,
       kTwoGroups,
       {"transaction_ignores_horizons", "write_raises_no_horizon"}},
      {"ACommitIsHeldUpPastAnExpiry",
       a_commit_is_held_up_past_an_expiry,
       kLongLog,
       {"get_passes_old_intent"}},
      {"ACooldownIsCreatedAfterALongWait",
       a_cooldown_is_created_after_a_long_wait,
       kTwoGroups,
       {"life_from_before_the_wait", "life_from_before_the_test"}},
      {"ACommitIsHeldUpForLongerThanItsLife",
       a_commit_is_held_up_for_longer_than_its_life<false>,
       kTwoGroups,
       {"commit_outlasts_its_life"}},
      {"AFunctionsCommitIsHeldUpForLongerThanItsLife",
       a_commit_is_held_up_for_longer_than_its_life<true>,
       kTwoGroups,
       {"commit_outlasts_its_life"}},
  };
}

}  // namespace tessera::sim
