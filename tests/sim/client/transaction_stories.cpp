#include <set>

#include "format/hash.h"
#include "sim/probes.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

constexpr std::array kKeys{"anchor", "other", "checked"};

// A transaction that is submitted by hand. The ledger knows nothing of its keys, so each story checks them
// itself.
class Trade {
 public:
  explicit Trade(Stage& stage) : stage_(stage) {}

  static tessera_request step(tessera_op op, Bytes key, Bytes value = {}, tessera_version version = {}) {
    return {.size = sizeof(tessera_request),
            .op = op,
            .key = {key.data(), key.size()},
            .value = {value.data(), value.size()},
            .condition = version.slot != 0 ? TESSERA_IF_VERSION : TESSERA_ALWAYS,
            .version = version};
  }

  Stage::Pending start(ClientProcess& client, const tessera_request& request) {
    auto pending = std::make_shared<std::optional<Answer>>();
    client.submit_raw(request, [pending](const tessera_result& result) {
      *pending = {.status = static_cast<tessera_status>(result.status),
                  .value = std::string(Bytes(result.value.data, result.value.size)),
                  .version = result.version};
      for (const tessera_entry& entry : std::span(result.entries, result.entry_count))
        (*pending)->value.append(entry.value.data, entry.value.size);
      if (result.entry_count > 0 && result.entries[0].counter != 0)
        (*pending)->value = std::to_string(result.entries[0].counter);
    });
    return pending;
  }
  Stage::Pending start(ClientProcess& client, std::vector<tessera_request> steps) {
    const auto& kept = steps_.emplace_back(std::move(steps));
    return start(client, {.size = sizeof(tessera_request),
                          .op = TESSERA_TRANSACTION,
                          .steps = kept.data(),
                          .step_count = kept.size()});
  }
  Answer call(ClientProcess& client, const tessera_request& request) {
    return stage_.finish(start(client, request));
  }
  std::string get(ClientProcess& client, Bytes key) { return call(client, step(TESSERA_GET, key)).value; }

  // Gives each key the value "old", and returns steps that make the first two "new".
  std::vector<tessera_request> prepare(ClientProcess& client, bool with_check) {
    std::vector<tessera_request> steps;
    steps.reserve(kKeys.size());
    for (const Bytes key : kKeys)
      steps.push_back(step(TESSERA_PUT, key, "new", call(client, step(TESSERA_PUT, key, "old")).version));
    steps.back().op = TESSERA_GET;
    if (!with_check) steps.pop_back();
    return steps;
  }

 private:
  Stage& stage_;
  std::deque<std::vector<tessera_request>> steps_;
};

// Runs until the client has sent so many more messages. Returns false if it falls silent first.
bool until_messages(Stage& stage, const ClientProcess& client, int count) {
  stage.network.on_send = [&](const Machine& from, const Machine&, Bytes) {
    count -= &from == &client.machine ? 1 : 0;
  };
  stage.world.run_until([&] { return count <= 0; }, 20ms);
  stage.network.on_send = nullptr;
  return count <= 0;
}

bool has_pending_slot(Stage& stage) {
  return std::ranges::any_of(stage.image().slots(stage.view().copies.front()), &Slot::pending);
}

void an_owner_dies_after_each_message(Stage& stage) {
  stage.must_reach("decision collected for its owner");
  Trade trade(stage);
  ClientProcess& rival = stage.client("rival");
  std::set<std::string> endings;
  for (const bool with_check : {false, true}) {
    for (int messages = 1, died_early = 1; died_early != 0; ++messages) {
      ClientProcess& owner = stage.client("owner");
      const auto answer = trade.start(owner, trade.prepare(rival, with_check));
      died_early = until_messages(stage, owner, messages) ? 1 : 0;
      owner.kill();
      stage.world.run_for(1ms);

      // The write is refused, but must learn the key's value for that.
      const Duration start = stage.world.now();
      tessera_request write = Trade::step(TESSERA_PUT, "other", "mine");
      write.condition = TESSERA_IF_ABSENT;
      expect(trade.call(rival, write).status == TESSERA_CONFLICT, "the key keeps a value");
      const std::string other = trade.get(rival, "other");
      expect(other == trade.get(rival, "anchor"), "a transaction is whole");
      expect(stage.world.now() - start < 250ms, "a dead client holds nobody up for 250 ms");
      expect(!answer->has_value() || other == "new", "an answered transaction stays");
      endings.insert(other);
      stage.await("keepers have removed what it left", [&] { return !has_pending_slot(stage); });
      stage.until_folded();
    }
  }
  expect(endings.size() == 2, "the owner died both before and after its commit");
}

void an_owner_freezes_after_each_message(Stage& stage) {
  stage.must_reach("get met a committed intent");
  Trade trade(stage);
  ClientProcess& rival = stage.client("rival");
  ClientProcess& owner = stage.client("owner", 10s);
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    const auto answer = trade.start(owner, trade.prepare(rival, false));
    froze_early = until_messages(stage, owner, messages) ? 1 : 0;
    for (const ServerProcess& server : stage.servers) stage.hold(owner, server);
    const tessera_version before = trade.call(rival, Trade::step(TESSERA_GET, "other")).version;
    const bool taken =
        trade.call(rival, Trade::step(TESSERA_PUT, "other", "mine", before)).status == TESSERA_OK;
    for (const ServerProcess& server : stage.servers) stage.release(owner, server);
    const bool applied = stage.finish(answer).status == TESSERA_OK;
    expect(trade.get(rival, "anchor") == (applied ? "new" : "old"), "the owner is told what happened");
    expect(trade.get(rival, "other") == (taken ? "mine" : "new"), "a late finish replaces nothing");
    stage.world.run_for(50ms);
  }
}

// Later writes hide from the owner that its intent lost.
void an_intent_ends_as_unknown(Stage& stage) {
  stage.must_reach("doubt hidden by later writes");
  Trade trade(stage);
  ClientProcess& rival = stage.client("rival");
  ClientProcess& owner = stage.client("owner", 10s);
  bool was_hidden = false;
  const ProbeWatch watch(
      [&](std::string_view name) { was_hidden |= name == "doubt hidden by later writes"; });
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    const std::vector<tessera_request> steps = trade.prepare(rival, false);
    const auto answer = trade.start(owner, steps);
    froze_early = until_messages(stage, owner, messages) ? 1 : 0;
    for (const ServerProcess& server : stage.servers) stage.hold(owner, server);
    const bool taken =
        trade.call(rival, Trade::step(TESSERA_PUT, "other", "mine", steps[1].version)).status == TESSERA_OK;
    trade.call(rival, Trade::step(TESSERA_PUT, "other", "mine again"));
    stage.network.break_connection(owner.machine, 0ms);
    for (const ServerProcess& server : stage.servers) stage.release(owner, server);
    stage.finish(answer);
    expect(taken != (trade.get(rival, "anchor") == "new"), "one of two writers of a version wins");
    stage.world.run_for(50ms);
  }
  expect(was_hidden, "an intent's outcome was hidden");
}

// Adds one to each of two counters.
std::vector<tessera_request> count_both() {
  std::vector steps{Trade::step(TESSERA_INCREMENT, "anchor"), Trade::step(TESSERA_INCREMENT, "other")};
  for (tessera_request& step : steps) step.delta = 1;
  return steps;
}

// Leaves the owner frozen with an intent on the anchor.
void freeze_with_intent(Stage& stage, Trade& trade, ClientProcess& owner) {
  trade.start(owner, count_both());
  stage.await("the anchor has an intent", [&] { return has_pending_slot(stage); });
  for (const ServerProcess& server : stage.servers) stage.hold(owner, server);
}

void waiters_go_in_order(Stage& stage) {
  stage.must_reach("transaction fenced");
  Trade trade(stage);
  std::vector<ClientProcess*> clients;
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) clients.push_back(&stage.client(name));
  freeze_with_intent(stage, trade, stage.client("owner", 10s));
  std::vector<Stage::Pending> answers;
  for (ClientProcess* client : clients) {
    answers.push_back(trade.start(*client, count_both()));
    stage.world.run_for(10ms);
  }
  for (size_t i = 0; i < answers.size(); ++i) {
    const Answer answer = stage.finish(answers[i]);
    expect(answer.status == TESSERA_OK && answer.value == std::to_string(i + 1), "the oldest goes first");
  }
}

// Quick clients keep the keys busy, and never pause.
void a_slow_client_gets_its_turn(Stage& stage) {
  stage.must_reach("transaction waited for its turn");
  Trade trade(stage);
  ClientProcess& slow = stage.open_client({}, 20ms);
  const std::array quick{&stage.client("a"), &stage.client("b")};
  std::array<Stage::Pending, 2> running;
  tessera_request put = Trade::step(TESSERA_PUT, "other", "0");
  for (const bool plain : {false, true}) {
    const Duration start = stage.world.now();
    const auto answer = plain ? trade.start(slow, put) : trade.start(slow, count_both());
    stage.world.run_until(
        [&] {
          for (size_t i = 0; i < quick.size(); ++i) {
            if (!running[i] || running[i]->has_value()) running[i] = trade.start(*quick[i], count_both());
          }
          return answer->has_value();
        },
        3s);
    expect(answer->has_value() && (*answer)->status == TESSERA_OK && stage.world.now() - start < 2s,
           "a slow client is not starved");
  }
  for (const Stage::Pending& each : running)
    expect(stage.finish(each).status == TESSERA_OK, "nor are the others");
}

void waiters_die_after_each_message(Stage& stage) {
  stage.must_reach("dead waiter cleared");
  Trade trade(stage);
  ClientProcess& rival = stage.client("rival");
  for (const int messages : {2, 4, 8, 16}) {
    ClientProcess& owner = stage.client("owner");
    const std::array waiters{&stage.client("a"), &stage.client("b")};
    freeze_with_intent(stage, trade, owner);
    owner.kill();
    for (ClientProcess* waiter : waiters) {
      trade.start(*waiter, count_both());
      until_messages(stage, *waiter, messages);
      waiter->kill();
    }
    const Duration start = stage.world.now();
    expect(stage.finish(trade.start(rival, count_both())).status == TESSERA_OK, "the rival commits");
    expect(stage.world.now() - start < 250ms, "dead clients together hold nobody up for 250 ms");
    stage.await("keepers have removed what they left", [&] { return !has_pending_slot(stage); });
  }
}

// The rival names the keys in the other order, so it meets the waiter's words one shard after another.
void a_waiter_dies_with_words_on_several_shards(Stage& stage) {
  stage.must_reach("dead waiter cleared");
  Trade trade(stage);
  ClientProcess& rival = stage.client("rival");
  std::vector<tessera_request> steps;
  for (const char* key : {"a", "b", "c", "d", "e"}) steps.push_back(Trade::step(TESSERA_PUT, key, "new"));
  for (int head_start = 1; head_start <= 24; ++head_start) {
    ClientProcess& owner = stage.client("owner");
    ClientProcess& waiter = stage.client("waiter");
    for (ClientProcess* client : {&owner, &waiter}) stage.finish(trade.start(*client, steps));
    stage.world.run_for(20ms);
    trade.start(owner, {steps.begin() + 1, steps.end()});
    until_messages(stage, owner, 12);
    owner.kill();
    trade.start(waiter, steps);
    until_messages(stage, waiter, head_start);
    const auto answer = trade.start(rival, {steps.rbegin(), steps.rend()});
    stage.world.run_for(60ms);
    waiter.kill();
    const Duration start = stage.world.now();
    expect(stage.finish(answer).status == TESSERA_OK, "the rival commits");
    expect(stage.world.now() - start < 250ms, "the waits for a dead client do not add up");
    stage.world.run_for(1s);
  }
}

// The transaction comes before the rival's put, which comes before the get.
void an_owner_reads_its_anchor_as_it_commits(Stage& stage) {
  stage.must_reach("get waited for a transaction");
  Trade trade(stage);
  ClientProcess& rival = stage.client("rival");
  ClientProcess& owner = stage.client("owner", 10s);
  // Such a get reads the record a round after the slot, and the commit can end in between.
  tessera_request get = Trade::step(TESSERA_GET, "anchor");
  get.if_changed = 1;
  int commits = 0;
  for (int held_after = 1; held_after <= 16; ++held_after) {
    for (int get_after = 0; get_after <= 4; ++get_after) {
      const auto answer = trade.start(owner, trade.prepare(rival, true));
      until_messages(stage, owner, held_after);
      for (const ServerProcess& server : stage.servers) stage.hold(owner, server);
      trade.call(rival, Trade::step(TESSERA_PUT, "checked", "mine"));
      for (const ServerProcess& server : stage.servers) stage.release(owner, server);
      until_messages(stage, owner, get_after);
      const std::string anchor = trade.call(owner, get).value;
      const bool applied = stage.finish(answer).status == TESSERA_OK;
      expect(anchor == (applied ? "new" : "old"), "a get sees a transaction whose checks came before it");
      commits += applied ? 1 : 0;
      stage.world.run_for(20ms);
    }
  }
  expect(commits > 0, "some checks came before the rival's put");
}

// Runs until the owner has its answer, and kills it before it tidies up.
void commit_and_die(Stage& stage, Trade& trade, std::vector<tessera_request> steps) {
  ClientProcess& owner = stage.client("owner");
  expect(stage.finish(trade.start(owner, std::move(steps))).status == TESSERA_OK, "the transaction commits");
  owner.kill();
}

// The ticket is the version of a value that is still in another transaction's intent.
void a_fenced_ticket_outlasts_a_finish(Stage& stage) {
  stage.must_reach("dead waiter cleared");
  Trade trade(stage);
  ClientProcess& rival = stage.client("rival");
  ClientProcess& owner = stage.client("owner", 10s);
  for (int messages = 1, froze_early = 1; froze_early != 0; ++messages) {
    const tessera_version unsold = trade.call(rival, Trade::step(TESSERA_PUT, "sword", "unsold")).version;
    commit_and_die(stage, trade,
                   {Trade::step(TESSERA_PUT, "first", "new"), Trade::step(TESSERA_PUT, "anchor", "old")});
    const tessera_version ticket = trade.call(rival, Trade::step(TESSERA_GET, "anchor")).version;
    const auto answer = trade.start(owner, {Trade::step(TESSERA_PUT, "anchor", "new", ticket),
                                            Trade::step(TESSERA_PUT, "sword", "owner", unsold)});
    froze_early = until_messages(stage, owner, messages) ? 1 : 0;
    for (const ServerProcess& server : stage.servers) stage.hold(owner, server);
    const bool taken =
        trade.call(rival, Trade::step(TESSERA_PUT, "sword", "rival", unsold)).status == TESSERA_OK;
    // It is refused, but only after it has finished the anchor.
    trade.call(rival, Trade::step(TESSERA_PUT, "anchor", "rival", unsold));
    for (const ServerProcess& server : stage.servers) stage.release(owner, server);
    expect(taken != (stage.finish(answer).status == TESSERA_OK), "the sword is sold once");
    stage.world.run_for(50ms);
  }
}

// The owner loses two races, and so takes locks. It then freezes, and a rival commits over one of them.
void a_lock_is_lost_before_its_rewrite(Stage& stage) {
  stage.must_reach("transaction read under locks");
  Trade trade(stage);
  ClientProcess& rival = stage.client("rival");
  trade.prepare(rival, false);
  struct Game {
    Stage& stage;
    ClientProcess& owner;
    int runs = 0;
  } game{stage, stage.client("owner", 10s)};
  // Each of the first three runs leaves the owner frozen. The fourth gives up.
  const auto function = [](void* context, tessera_item* const* items, size_t count) {
    Game& played = *static_cast<Game*>(context);
    if (++played.runs > 3) return TESSERA_KEEP;
    for (const ServerProcess& server : played.stage.servers) played.stage.hold(played.owner, server);
    for (tessera_item* item : std::span(items, count)) {
      item->action = TESSERA_WRITE;
      item->value = {"owner", 5};
    }
    return TESSERA_WRITE;
  };
  const std::array steps{Trade::step(TESSERA_GET, "anchor"), Trade::step(TESSERA_GET, "other")};
  const auto answer = trade.start(game.owner, {.size = sizeof(tessera_request),
                                               .op = TESSERA_TRANSACTION,
                                               .update_context = &game,
                                               .steps = steps.data(),
                                               .step_count = steps.size(),
                                               .transaction = function});
  for (int run = 1; run <= 3; ++run) {
    stage.await("the function has run", [&] { return game.runs == run; });
    if (run < 3) {
      trade.call(rival, Trade::step(TESSERA_PUT, "other", "changed"));
    } else {
      commit_and_die(stage, trade,
                     {Trade::step(TESSERA_PUT, "first", "new"), Trade::step(TESSERA_PUT, "other", "new")});
    }
    for (const ServerProcess& server : stage.servers) stage.release(game.owner, server);
  }
  expect(stage.finish(answer).status == TESSERA_CONFLICT, "the owner does not commit");
  expect(trade.get(rival, "other") == "new", "the rival's transaction stays whole");
}

// A sword goes from one key to another and back, and is always in one of them. Each of the reader's reads
// comes just when its key is empty.
void a_snapshot_keeps_missing_a_moving_value(Stage& stage) {
  Trade trade(stage);
  ClientProcess& mover = stage.client();
  ClientProcess& reader = stage.client("", 10s);
  std::array<std::string, 2> keys;
  for (int number = 0; keys[0].empty() || keys[1].empty(); ++number) {
    const std::string key = fmt::format("bag{}", number);
    keys.at(KeyHash(key, stage.view().geometry().hash_seed).shard(2)) = key;
  }
  const auto home_of = [&](uint32_t shard) -> Process& {
    return stage.server(stage.copy_servers(ShardId{shard}).front());
  };
  const auto move_to = [&](uint32_t shard) {
    trade.call(mover, Trade::step(TESSERA_PUT, keys.at(shard), "sword"));
    trade.call(mover, Trade::step(TESSERA_DELETE, keys.at(1 - shard)));
  };
  move_to(1);
  for (const std::string& key : keys) trade.get(reader, key);
  stage.hold(reader, home_of(1));
  const auto answer =
      trade.start(reader, {Trade::step(TESSERA_GET, keys[0]), Trade::step(TESSERA_GET, keys[1])});
  for (const uint32_t shard : {0, 1}) {
    stage.world.run_for(25ms);
    move_to(shard);
    if (shard == 0) stage.hold(reader, home_of(0));
    stage.release(reader, home_of(1 - shard));
  }
  expect(stage.finish(answer).value == "sword", "a snapshot finds the sword once");
}

// Each round trip begins with messages that leave at one instant.
void a_lone_trade_takes_six_round_trips(Stage& stage) {
  Trade trade(stage);
  ClientProcess& other = stage.client("rival");
  ClientProcess& owner = stage.client("owner");
  std::vector<tessera_request> steps = trade.prepare(other, false);
  for (const tessera_request& step : steps) trade.get(owner, Bytes(step.key.data, step.key.size));
  std::set<Duration> instants;
  stage.network.on_send = [&](const Machine& from, const Machine&, Bytes) {
    if (&from == &owner.machine) instants.insert(stage.world.now());
  };
  std::optional<size_t> round_trips;
  owner.submit_raw({.size = sizeof(tessera_request),
                    .op = TESSERA_TRANSACTION,
                    .steps = steps.data(),
                    .step_count = steps.size()},
                   [&](const tessera_result& result) {
                     expect(result.status == TESSERA_OK, "the trade commits");
                     round_trips = std::distance(instants.begin(), instants.lower_bound(stage.world.now()));
                   });
  stage.await("the trade is answered", [&] { return round_trips.has_value(); });
  stage.network.on_send = nullptr;
  expect(round_trips <= 6, fmt::format("a trade takes six round trips, and not {}", round_trips.value_or(0)));
}

void a_value_expires_under_an_intent(Stage& stage) {
  stage.must_reach("get waited for a transaction");
  Trade trade(stage);
  std::vector steps{Trade::step(TESSERA_PUT, "anchor", "new"), Trade::step(TESSERA_PUT, "other", "new"),
                    Trade::step(TESSERA_PUT, "lasting", "new")};
  for (const size_t brief : {0, 1}) {
    steps[brief].expiry = TESSERA_EXPIRY_AFTER;
    steps[brief].expiry_ms = 100;
  }
  commit_and_die(stage, trade, steps);
  ClientProcess& reader = stage.client();
  tessera_request scan = Trade::step(TESSERA_SCAN, "lasting");
  scan.with_values = 1;
  expect(has_pending_slot(stage) && trade.call(reader, scan).value == "new",
         "a scan sees a committed intent");
  stage.world.run_for(200ms);
  expect(trade.get(reader, "anchor").empty() && trade.get(reader, "other").empty(),
         "values expire in pending records");
  expect(trade.get(reader, "lasting") == "new", "the decision outlasts the anchor's value");
}

void decisions_fill_an_anchor(Stage& stage) {
  stage.must_reach("transaction made room among decisions");
  Trade trade(stage);
  std::deque<std::string> keys;
  bool made_room = false;
  const ProbeWatch watch([&](std::string_view name) {
    made_room = made_room || name == "transaction made room among decisions";
  });
  while (!made_room && keys.size() < 20) {
    keys.emplace_back(400, 'a' + keys.size());
    commit_and_die(stage, trade,
                   {Trade::step(TESSERA_PUT, "anchor", "new"), Trade::step(TESSERA_PUT, keys.back(), "new")});
  }
  expect(made_room, "an anchor's decisions are bounded");
  ClientProcess& reader = stage.client();
  for (const std::string& key : keys) expect(trade.get(reader, key) == "new", "each transaction stays whole");
}

}  // namespace

std::vector<Story> transaction_stories() {
  constexpr Stage::Cast kQuickFolding{.fold_age_ms = 100, .open_chunk_ms = 300, .log_bytes = 64 * kKiB};
  return {
      {"AnOwnerDiesAfterEachMessage", an_owner_dies_after_each_message, kQuickFolding, {}},
      {"AnOwnerFreezesAfterEachMessage", an_owner_freezes_after_each_message, {.log_bytes = 64 * kKiB}, {}},
      {"AnIntentEndsAsUnknown", an_intent_ends_as_unknown, {.log_bytes = 64 * kKiB}, {"commit_unsure"}},
      {"WaitersGoInOrder", waiters_go_in_order, {.log_bytes = 64 * kKiB}, {"no_wait_list"}},
      {"ASlowClientGetsItsTurn", a_slow_client_gets_its_turn, kQuickFolding, {}},
      {"WaitersDieAfterEachMessage", waiters_die_after_each_message, kQuickFolding, {}},
      {"AWaiterDiesWithWordsOnSeveralShards",
       a_waiter_dies_with_words_on_several_shards,
       {.fold_age_ms = 100, .open_chunk_ms = 300, .log_bytes = 64 * kKiB, .shards = 4},
       {"one_wait_list_at_a_time"}},
      {"AFencedTicketOutlastsAFinish",
       a_fenced_ticket_outlasts_a_finish,
       {.fold_age_ms = 100, .open_chunk_ms = 300, .log_bytes = 64 * kKiB},
       {"finish_drops_fence"}},
      {"AnOwnerReadsItsAnchorAsItCommits",
       an_owner_reads_its_anchor_as_it_commits,
       {.log_bytes = 64 * kKiB},
       {"commit_past_lock"}},
      {"ALockIsLostBeforeItsRewrite", a_lock_is_lost_before_its_rewrite, {}, {"rewrite_lost_lock"}},
      {"ASnapshotKeepsMissingAMovingValue",
       a_snapshot_keeps_missing_a_moving_value,
       {.servers = 6, .groups = 2, .shards = 2},
       {"absent_by_value"}},
      {"ALoneTradeTakesSixRoundTrips", a_lone_trade_takes_six_round_trips, {.log_unit_bytes = 1024}, {}},
      {"AValueExpiresUnderAnIntent", a_value_expires_under_an_intent, {}, {}},
      {"DecisionsFillAnAnchor", decisions_fill_an_anchor, {.k = 1, .log_bytes = 128 * kKiB}, {}},
  };
}

}  // namespace tessera::sim
