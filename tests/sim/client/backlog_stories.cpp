#include "sim/rehashes.h"

namespace tessera::sim {
namespace {

constexpr uint32_t kServers = 9;
constexpr uint64_t kKeys = 900;
constexpr size_t kValueBytes = 500;

// Clients that tick as a game does, and drop what is refused. Each server gets about 900 requests a second.
class Game {
 public:
  struct Tally {
    uint64_t refused = 0;
    std::vector<Duration> waits;

    Duration percentile(size_t percent) {
      std::ranges::sort(waits);
      return waits.at(waits.size() * percent / 100);
    }
  };

  explicit Game(Stage& stage) : stage_(stage) {
    // As with TCP, a fold cannot put all its bytes ahead of the others.
    stage.network.weather.window_bytes = 4 * kKiB;
    stage.edit([](Spec& spec) { spec.tuning.homes = kServers; });
    stage.await("the homes have spread", [&] { return stage.count_homes() == kServers; });
    stage.world.run_for(2s);
    stage.await_whole();
    while (clients_.size() < 4) clients_.push_back(&stage.open_client({}));
    for (uint64_t key = 0; key < kKeys; ++key) {
      submit(*clients_.front(), key, TESSERA_PUT);
      finish();
    }
    stage.world.run_for(3s);
    play(10, 0);
  }

  // The tallies are then of these ticks alone.
  void play(int ticks, uint64_t percent_of_puts) {
    on_slow = elsewhere = gets = puts = {};
    for (; ticks > 0; --ticks) {
      for (ClientProcess* client : clients_) {
        for (int i = 0; i < 100; ++i) {
          const bool is_put = stage_.world.dice.below(100) < percent_of_puts;
          submit(*client, stage_.world.dice.below(kKeys), is_put ? TESSERA_PUT : TESSERA_GET);
        }
        stage_.world.run_for(Duration(50ms) / std::ssize(clients_));
      }
    }
  }

  // The bytes that the first shard's home moves in a millisecond.
  auto measure_link(uint64_t percent_of_puts) {
    struct Flow {
      uint64_t sent = 0;
      uint64_t received = 0;
    } flow;
    const Machine& home = stage_.home().machine;
    stage_.network.on_send = [&](const Machine& from, const Machine& to, Bytes bytes) {
      flow.sent += &from == &home ? bytes.size() : 0;
      flow.received += &to == &home ? bytes.size() : 0;
    };
    play(10, percent_of_puts);
    stage_.network.on_send = {};
    return Flow{flow.sent / 500, flow.received / 500};
  }

  void finish() {
    stage_.await("the requests have ended", [&] {
      return std::ranges::all_of(clients_, [](const auto* client) { return client->in_flight() == 0; });
    });
    expect(failure_.empty(), "an accepted request failed: " + failure_);
  }

  // By whether the request needs a copy on the first shard's home.
  Tally on_slow;
  Tally elsewhere;
  // The same requests, by their kind.
  Tally gets;
  Tally puts;

 private:
  void submit(ClientProcess& client, uint64_t number, tessera_op op) {
    const std::string key = fmt::format("item{:.<900}", number);
    const std::string value = fmt::format("{:.<{}}", number, kValueBytes);
    const Geometry& geometry = stage_.view().geometry();
    const auto copies = stage_.copy_servers(KeyHash(key, geometry.hash_seed).shard(geometry.shards));
    const auto needed = std::span(copies).first(op == TESSERA_PUT ? copies.size() : 1);
    Tally& tally = std::ranges::count(needed, stage_.home().role.address) != 0 ? on_slow : elsewhere;
    Tally& kind = op == TESSERA_PUT ? puts : gets;

    tessera_request request{.size = sizeof request, .op = op, .key = {key.data(), key.size()}};
    request.timeout_ms = 4000;
    if (op == TESSERA_PUT) request.value = {value.data(), value.size()};
    const Duration began = stage_.world.now();
    const auto done = [this, &tally, &kind, op, value, began](const tessera_result& result) {
      for (Tally* each : {&tally, &kind}) each->waits.push_back(stage_.world.now() - began);
      if (result.status != TESSERA_OK) {
        failure_ = result.message;
      } else if (op == TESSERA_GET && Bytes(result.value.data, result.value.size) != value) {
        stage_.world.fail("a get gave a wrong value");
      }
    };
    if (client.offer_raw(request, done)) return;
    for (Tally* each : {&tally, &kind}) ++each->refused;
  }

  Stage& stage_;
  std::vector<ClientProcess*> clients_;
  std::string failure_;
};

void one_server_is_offered_far_more_than_it_can_take(Stage& stage) {
  Game game(stage);
  const auto count_other_pauses = [&] { return stage.view().epoch - stage.view().rehashes; };
  const auto other_pauses = count_other_pauses();
  stage.home().machine.link_bytes_per_ms = game.measure_link(40).received * 3 / 4;
  game.play(40, 40);
  game.play(40, 40);
  game.finish();
  expect(game.elsewhere.refused == 0, fmt::format("{} other requests were refused", game.elsewhere.refused));
  expect(game.elsewhere.percentile(75) < 20ms,
         fmt::format("other requests took {} ms", game.elsewhere.percentile(75) / 1ms));
  expect(game.on_slow.refused > 0 && game.on_slow.refused < 5 * game.on_slow.waits.size(),
         fmt::format("it did {} requests, and {} were refused", game.on_slow.waits.size(),
                     game.on_slow.refused));
  expect(game.on_slow.percentile(90) < 1500ms,
         fmt::format("its requests took {} ms", game.on_slow.percentile(90) / 1ms));

  stage.home().machine.link_bytes_per_ms = 0;
  game.play(30, 40);
  game.play(10, 40);
  game.finish();
  expect(game.on_slow.refused == 0 && game.on_slow.percentile(75) < 5ms, "all is normal within 2 s");
  expect(count_other_pauses() == other_pauses, "it was never taken for dead");
}

void an_index_grows_on_an_overloaded_server(Stage& stage) {
  Game game(stage);
  stage.home().machine.link_bytes_per_ms = game.measure_link(40).received * 3 / 4;
  game.play(5, 40);
  ask_for_growth(stage);
  game.play(75, 40);
  game.finish();
  stage.home().machine.link_bytes_per_ms = 0;
}

// So far beyond what it can take, a queue without a limit outlasts the deadlines of its requests.
void one_server_is_offered_twice_what_it_can_take(Stage& stage) {
  Game game(stage);
  stage.home().machine.link_bytes_per_ms = game.measure_link(40).received / 2;
  game.play(80, 40);
  game.finish();
  expect(game.on_slow.refused > 0, "requests are refused, and those that are accepted succeed");
}

void one_server_cannot_send_all_its_blocks(Stage& stage) {
  stage.must_reach("late server spared");
  Game game(stage);
  stage.home().machine.link_bytes_per_ms = game.measure_link(0).sent * 2 / 3;
  game.play(30, 0);
  game.play(40, 0);
  game.finish();
  expect(game.on_slow.refused < game.on_slow.waits.size() / 4 && game.elsewhere.refused == 0,
         fmt::format("the others had room to do its work, but {} gets were refused", game.on_slow.refused));
  expect(game.on_slow.percentile(99) < 500ms,
         fmt::format("its gets took {} ms", game.on_slow.percentile(99) / 1ms));
}

void a_server_that_stalls_gets_no_request_refused(Stage& stage) {
  Game game(stage);
  for (const Duration stall : {300ms, 1500ms}) {
    Machine& machine = stage.home().machine;
    machine.pause();
    stage.world.after(stall, [&machine] { machine.resume(); });
    game.play(static_cast<int>(stall / 50ms) + 5, 0);
    game.finish();
    expect(game.on_slow.refused + game.elsewhere.refused == 0, "requests wait for it, or for its heir");
  }
}

void a_failover_gets_no_request_refused(Stage& stage) {
  Game game(stage);
  stage.home().machine.pause();
  game.play(30, 40);
  game.finish();
  expect(game.on_slow.percentile(99) > 100ms, "the story paused the shard");
  expect(game.on_slow.refused + game.elsewhere.refused == 0, "requests wait for the heir");
}

void halve_every_link(Stage& stage, Game& game) {
  const auto flow = game.measure_link(15);
  for (ServerProcess& server : stage.servers)
    server.machine.link_bytes_per_ms = std::max(flow.sent, flow.received) / 2;
}

void every_server_is_offered_twice_what_it_can_take(Stage& stage) {
  Game game(stage);
  halve_every_link(stage, game);
  game.play(30, 15);
  game.play(40, 15);
  game.finish();
  const size_t done = game.elsewhere.waits.size(), refused = game.elsewhere.refused;
  expect(refused > 0 && refused < 2 * done,
         fmt::format("{} requests were done, and {} refused", done, refused));
  expect(game.elsewhere.percentile(50) < 600ms && game.elsewhere.percentile(90) < 1s,
         fmt::format("half took {} ms, and a tenth {}", game.elsewhere.percentile(50) / 1ms,
                     game.elsewhere.percentile(90) / 1ms));

  for (ServerProcess& server : stage.servers) server.machine.link_bytes_per_ms = 0;
  game.play(30, 15);
  game.play(10, 15);
  game.finish();
  expect(game.on_slow.refused + game.elsewhere.refused == 0, "all is normal within 2 s");
}

void writes_keep_their_share_of_an_overload(Stage& stage) {
  Game game(stage);
  halve_every_link(stage, game);
  game.play(80, 15);
  game.play(60, 15);
  const size_t puts = game.puts.waits.size(), all = puts + game.gets.waits.size();
  game.finish();
  for (ServerProcess& server : stage.servers) server.machine.link_bytes_per_ms = 0;
  expect(game.gets.refused > all / 2, "the story overloaded the servers");
  expect(100 * puts > 12 * all,
         fmt::format("15% of what was offered were puts, and {} of the {} done", puts, all));
}

}  // namespace

std::vector<Story> backlog_stories() {
  const Stage::Cast cast{.servers = kServers,
                         .fold_age_ms = 500,
                         .slots = 256,
                         .log_bytes = kMiB,
                         .log_unit_bytes = 8 * kKiB,
                         .shards = kServers,
                         .extent_bytes = 64 * kKiB,
                         .max_segments = 32,
                         .region_bytes = 8 * kMiB,
                         .view_bytes = 8 * kKiB};
  Stage::Cast with_no_resize = cast;
  with_no_resize.slots = 1024;
  return {
      {"OneServerIsOfferedFarMoreThanItCanTake", one_server_is_offered_far_more_than_it_can_take, cast, {}},
      {"AnIndexGrowsOnAnOverloadedServer",
       an_index_grows_on_an_overloaded_server,
       cast,
       {},
       "an accepted request failed"},  // resize-on-an-overloaded-server
      {"OneServerIsOfferedFarMoreThanItCanTakeWhileNoIndexGrows",
       one_server_is_offered_far_more_than_it_can_take,
       with_no_resize,
       {}},
      {"OneServerIsOfferedTwiceWhatItCanTake",
       one_server_is_offered_twice_what_it_can_take,
       with_no_resize,
       {"queues_grow_freely"}},
      {"OneServerCannotSendAllItsBlocks", one_server_cannot_send_all_its_blocks, cast, {}},
      {"AServerThatStallsGetsNoRequestRefused", a_server_that_stalls_gets_no_request_refused, cast, {}},
      {"AFailoverGetsNoRequestRefused", a_failover_gets_no_request_refused, with_no_resize, {}},
      {"EveryServerIsOfferedTwiceWhatItCanTake",
       every_server_is_offered_twice_what_it_can_take,
       with_no_resize,
       {"queues_grow_freely"}},
      {"WritesKeepTheirShareOfAnOverload", writes_keep_their_share_of_an_overload, with_no_resize, {}},
  };
}

}  // namespace tessera::sim
