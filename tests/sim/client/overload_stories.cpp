#include <numeric>

#include "sim/probes.h"
#include "sim/races.h"
#include "sim/rehashes.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

using Clients = std::vector<ClientProcess*>;

Clients open_clients(Stage& stage, size_t count) {
  Clients all;
  while (all.size() < count) all.push_back(&stage.client());
  return all;
}

// Clients that each keep some puts in flight, on keys of their own, until it is stopped.
class Flood {
 public:
  Flood(Stage& stage, size_t clients, size_t depth, size_t value_bytes, size_t key_bytes = 0)
      : Flood(stage, open_clients(stage, clients), depth, value_bytes, key_bytes) {}
  Flood(Stage& stage, const Clients& clients, size_t depth, size_t value_bytes, size_t key_bytes = 0)
      : stage_(stage), applied_(clients.size()) {
    for (size_t i = 0; i < clients.size() * depth; ++i) {
      ++in_flight_;
      const std::string key = fmt::format("flood{}.{}", value_bytes, i);
      put(*clients[i % clients.size()], i % clients.size(), fmt::format("{:.<{}}", key, key_bytes),
          value_bytes);
    }
  }

  void stop() {
    stopping_ = true;
    stage_.await("the flood has ended", [&] { return in_flight_ == 0; });
    expect(failure_.empty(), "a put failed: " + failure_);
  }
  const std::vector<uint64_t>& applied() const { return applied_; }
  uint64_t total() const { return std::reduce(applied_.begin(), applied_.end()); }
  Duration longest_wait() const { return longest_wait_; }

 private:
  void put(ClientProcess& client, size_t index, const std::string& key, size_t value_bytes) {
    std::string value = std::to_string(++puts_);
    value.resize(value_bytes, '.');
    const Duration start = stage_.world.now();
    client.submit(putting(key, value), [=, this, &client](const Request&, const Answer& answer) {
      if (answer.status != TESSERA_OK) failure_ = answer.message;
      ++applied_[index];
      longest_wait_ = std::max(longest_wait_, stage_.world.now() - start);
      stopping_ ? void(--in_flight_) : put(client, index, key, value_bytes);
    });
  }

  Stage& stage_;
  std::vector<uint64_t> applied_;
  uint64_t puts_ = 0;
  Duration longest_wait_{0};
  size_t in_flight_ = 0;
  bool stopping_ = false;
  std::string failure_;
};

void slow_down_folding(Stage& stage) { stage.keeper().threads().back()->turn_cost = 10ms; }

void writes_are_told_to_wait_and_gets_are_not(Stage& stage) {
  ClientProcess& client = stage.open_client({.max_in_flight = 64});
  stage.put(client, "score", "7");
  stage.keeper().machine.pause();
  stage.world.run_for(1s);

  std::vector<Stage::Pending> puts;
  const auto put_more = [&](int count) {
    while (count-- > 0)
      puts.push_back(stage.start(client, putting(fmt::format("k{}", puts.size()), std::string(400, 'v'))));
  };
  put_more(40);
  stage.world.run_for(2s);
  expect(client.told_to_wait() == 0 && client.in_flight() > 0, "the log did not fill");
  put_more(1);
  expect(client.told_to_wait() == 1, "a put joined a line that had stood still for a second");
  stage.keeper().machine.resume();
  stage.await("the puts have ended", [&] { return client.in_flight() == 0; });

  put_more(64);
  expect(client.told_to_wait() > 0, "puts took all the room for requests");
  expect(stage.get(client, "score").value == "7", "a get was wrong");
  for (const auto& put : puts) expect(stage.finish(put).status == TESSERA_OK, "a put failed");
}

// Clients submit all their writes at once, and those that are refused again after each result.
void expect_a_burst_to_outlast_no_deadline(Stage& stage, const Clients& clients, int each, Request write) {
  std::vector<Stage::Pending> writes;
  const Duration start = stage.world.now();
  for (ClientProcess* client : clients) {
    for (int i = 0; i < each; ++i) {
      write.key = fmt::format("{}.{}", client->machine.name, i);
      writes.push_back(stage.start(*client, write));
    }
  }
  for (const auto& pending : writes) {
    const Answer answer = stage.finish(pending);
    expect(answer.status == TESSERA_OK, "an accepted write failed: " + answer.message);
  }
  expect(stage.world.now() - start > write.timeout, "the story's burst was more than one deadline's work");
}

// A sixteenth of the log, where a real client has a thirty-second.
constexpr uint64_t kBurstBytes = kKiB;

Clients open_bursting_clients(Stage& stage) {
  Clients all;
  while (all.size() < 6) all.push_back(&stage.open_client({.burst_bytes = kBurstBytes}));
  return all;
}

void a_burst_is_more_than_can_be_folded_in_time(Stage& stage) {
  slow_down_folding(stage);
  const Clients clients = open_bursting_clients(stage);
  Request write = putting("", std::string(300, 'v'));
  write.timeout = 2s;
  expect_a_burst_to_outlast_no_deadline(stage, clients, 100, write);
  stage.until_folded();
  write.op = TESSERA_UPDATE;  // Whose size the client cannot know.
  expect_a_burst_to_outlast_no_deadline(stage, clients, 100, write);
}

template <int kTurnMs>
void a_burst_of_inserts_waits_for_the_index_to_grow(Stage& stage) {
  stage.must_reach("index rehashed");
  stage.keeper().threads().back()->turn_cost = kTurnMs * 1ms;
  Request write = putting("", std::string(100, 'v'));
  write.timeout = 10s;
  expect_a_burst_to_outlast_no_deadline(stage, open_bursting_clients(stage), 60, write);
}

void inserts_that_have_waited_count_against_the_log(Stage& stage) {
  stage.keeper().machine.pause();
  const LogSigns signs{.insert_pace_ns = 60'000'000};
  store(&stage.home().region()[Directory(stage.view().geometry()).log_signs(ShardId{0})], signs);
  ClientProcess& loader = stage.open_client({.burst_bytes = kBurstBytes});
  for (const char* name : {"first", "second"}) stage.put(loader, name, "v");
  stage.hold(loader, stage.standby());
  for (int k = 0; k < 8; ++k) stage.start(loader, putting(key(k), std::string(100, 'v')));
  stage.world.run_for(550ms);
  expect(loader.told_to_wait() == 0 && loader.in_flight() == 8, "the story's inserts wait for the log");
  stage.start(loader, putting("last", "v"));
  expect(loader.told_to_wait() == 1, "no more than a burst waits for the log");
  stage.release(loader, stage.standby());
  stage.keeper().machine.resume();
  stage.await("the inserts have ended", [&] { return loader.in_flight() == 0; });
}

void a_small_index_grows_in_one_step(Stage& stage) {
  stage.keeper().threads().back()->turn_cost = 100ms;
  Flood flood(stage, 3, 2, 100);
  stage.world.run_for(1s);
  ask_for_growth(stage);
  stage.until_probe("rehash copies keys");
  const Duration began = stage.world.now();
  stage.until_probe("rehash ready");
  const Duration took = stage.world.now() - began;
  flood.stop();
  expect(took < 1800ms, fmt::format("the rehash took {} ms", took / 1ms));
}

void a_large_write_is_accepted_and_shuts_out_no_other(Stage& stage) {
  ClientProcess& client = stage.open_client({.burst_bytes = kBurstBytes});
  std::vector puts{stage.start(client, putting(std::string(kMaxKeyBytes, 'k'), std::string(600, 'v')))};
  while (client.told_to_wait() == 0 && puts.size() < 50)
    puts.push_back(stage.start(client, putting(fmt::format("k{}", puts.size()), std::string(100, 'v'))));
  expect(puts.size() > 6 && puts.size() < 12, fmt::format("put {} was the first to be refused", puts.size()));
  for (const auto& put : puts) expect(stage.finish(put).status == TESSERA_OK, "a put failed");
}

void flooding_clients_share_the_log(Stage& stage) {
  slow_down_folding(stage);
  Flood flood(stage, 8, 6, 100);
  stage.world.run_for(8s);
  flood.stop();
  const auto [least, most] = std::ranges::minmax(flood.applied());
  expect(least * 2 > most, fmt::format("one client made {} puts, and another {}", least, most));
}

// Its folds take as long however little is in them, so small ones would starve the writers.
void writers_outrun_a_keeper_that_is_bound_by_round_trips(Stage& stage) {
  stage.keeper().threads().back()->turn_cost = 30ms;
  const Geometry geometry = stage.view().geometry();
  Flood flood(stage, 5, 4, 400);  // Each put fills a unit of the log.
  stage.world.run_for(2s);
  const uint64_t before = flood.total();
  uint64_t folds = 0;
  const ProbeWatch watch([&](std::string_view name) {
    if (name == "checkpoints written") ++folds;
    if (name == "segment cleaned") --folds;
  });
  stage.world.run_for(10s);
  const uint64_t bytes_per_fold =
      (flood.total() - before) * geometry.log_unit_bytes / std::max<uint64_t>(folds, 1);
  expect(bytes_per_fold > geometry.log_bytes / 5,
         fmt::format("a fold made room for {} bytes", bytes_per_fold));
  flood.stop();
}

void put_large_values(Stage& stage, ClientProcess& client) {
  for (char fill = 'a'; fill < 'f'; ++fill) {
    Request put = putting(std::string(kMaxKeyBytes, 'k'), std::string(600, fill));
    put.timeout = 2s;
    const Answer answer = stage.finish(stage.start(client, put));
    expect(answer.status == TESSERA_OK, "a large put starved: " + answer.message);
  }
}

void a_large_value_gets_through_a_flood_of_small_ones(Stage& stage) {
  slow_down_folding(stage);
  ClientProcess& client = stage.client();
  // The second keeps the last quarter of the log in pieces too.
  Flood small(stage, 4, 4, 10);
  Flood middling(stage, 12, 2, 300);
  stage.world.run_for(1s);
  put_large_values(stage, client);
  small.stop();
  middling.stop();
}

void a_slow_writer_gets_through_a_flood_of_fast_ones(Stage& stage) {
  // Any run that it sees free has been taken by the time it asks.
  ClientProcess& client = stage.open_client({}, 40ms);
  Flood small(stage, 2, 2, 10);
  Flood middling(stage, 8, 2, 100);
  stage.world.run_for(100ms);
  put_large_values(stage, client);
  small.stop();
  middling.stop();
}

void large_and_small_writers_get_equal_bytes(Stage& stage) {
  slow_down_folding(stage);
  Flood small(stage, 4, 6, 100);
  Flood large(stage, 4, 1, 600, 400);
  stage.world.run_for(10s);
  for (Flood* flood : {&small, &large}) flood->stop();
  // Their frames take three units and seventeen.
  expect(large.total() * 17 < 2 * small.total() * 3,
         fmt::format("{} large puts were made, and {} small ones", large.total(), small.total()));
}

// The log holds nine of the larger records. What a slow client has seen of it is long out of date when it
// acts.
void large_writes_take_turns(Stage& stage) {
  slow_down_folding(stage);
  Clients slow;
  while (slow.size() < 12) slow.push_back(&stage.open_client({}, 100ms * (1 + slow.size()) / 12));
  Flood small(stage, 3, 1, 10);
  Flood smaller(stage, 1, 1, 599, 400);
  Flood larger(stage, slow, 1, 600, kMaxKeyBytes);
  stage.world.run_for(20s);
  for (Flood* flood : {&small, &smaller, &larger}) flood->stop();
  expect(larger.longest_wait() < 3s, fmt::format("a large put waited {} ms", larger.longest_wait() / 1ms));
}

void dead_clients_leave_no_run_for_a_large_value(Stage& stage) {
  const auto large = [](char name) {
    return putting(std::string(kMaxKeyBytes, name), std::string(600, 'v'));
  };
  const auto has_a_run = [&] {
    const Copy& home = stage.view().copies.front();
    const Word free = home.mask();
    const std::array run{free, free, free, free};
    return stage.image()
               .read(home, CopyOffset{0}, stage.view().geometry().log_units() * kWordBytes)
               .find(bytes_in(run)) != std::string::npos;
  };
  for (char name = 'a'; has_a_run(); ++name) {
    ClientProcess& victim = stage.client();
    stage.start(victim, large(name));
    stage.until_probe("logged");
    victim.kill();
  }
  const Duration start = stage.world.now();
  expect(stage.finish(stage.start(stage.client(), large('z'))).status == TESSERA_OK,
         "a large put is applied");
  expect(stage.world.now() - start > 1s, "the story left no run");
  expect(stage.world.now() - start < 2500ms, "a large put need not wait out the chunks of the dead");
}

// Every look takes so long that a miss leads to a reservation, and no keeper clears the reserved run.
void a_slow_writer_fills_half_of_an_unfolded_log(Stage& stage) {
  ClientProcess& client = stage.client("score");
  stage.keeper().last_worker().stall(20s);
  stage.network.weather.latency = 7ms;
  // A frame takes at most seven units.
  for (uint32_t units = 0; units < stage.view().geometry().log_units() / 2; units += 7)
    stage.put(client, "match", fmt::format("{:.<340}", units));
  expect(stage.world.now() < 20s, "nothing was folded meanwhile");
  stage.world.run_for(20s);
}

// Far from the servers and the keeper, each loader keeps 16 puts in flight.
template <size_t kLoaders>
void distant_loaders_never_let_up(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 3000; });
  Clients loaders(kLoaders);
  for (ClientProcess*& loader : loaders) stage.get(*(loader = &stage.client("", 5s)), "sword");
  stage.world.run_for(1s);
  const Duration usual = std::exchange(stage.network.weather.latency, 70ms);
  Flood flood(stage, loaders, 16, 400);
  stage.world.run_for(12s);
  stage.network.weather.latency = usual;
  flood.stop();
}

// The link carries the puts in under four seconds, and each resize makes them begin again.
template <bool kResizes>
void puts_cross_a_narrow_link(Stage& stage) {
  ClientProcess& client = stage.client("sword", 5s);
  client.machine.link_bytes_per_ms = 40;
  std::vector<Stage::Pending> puts;
  for (int k = 0; k < 50; ++k) {
    Request put = putting(key(k), std::string(400, 'v'));
    put.timeout = 10s;
    puts.push_back(stage.start(client, put));
  }
  while (kResizes && client.in_flight() > 0) {
    stage.world.run_for(1s);
    rehash(stage);
  }
  for (const auto& put : puts) expect(stage.finish(put).status == TESSERA_OK, "every put crosses the link");
  client.machine.link_bytes_per_ms = 0;
}

// Each of its frames waits for a chunk as if the transaction had only just arrived.
template <size_t kKeys>
void a_transaction_shares_a_tiny_log(Stage& stage) {
  Trader trader(stage);
  const std::string value(300, 'v');
  Steps steps;
  for (size_t k = 0; k < kKeys; ++k)
    steps.push_back(step(TESSERA_PUT, Bytes("abcdefghij").substr(k, 1), value));
  const Clients rivals = open_clients(stage, 4);
  stage.keeper().threads().back()->turn_cost = 150ms;
  Flood flood(stage, rivals, 1, 300);
  stage.world.run_for(2s);
  const Answer answer = trader.call(steps, {.timeout_ms = 10'000});
  flood.stop();
  stage.keeper().threads().back()->turn_cost = {};
  expect(answer.status == TESSERA_OK, "the transaction gets its share of the log: " + answer.message);
}

constexpr Duration kAtOnce = 1ms;

// Starts gets of new keys, none of which may be refused. Returns whether they are held back at all.
bool is_held(Stage& stage, ClientProcess& client, int count, std::vector<Stage::Pending>& gets) {
  const uint64_t sent = client.stats().bytes_sent;
  for (int i = 0; i < count; ++i)
    gets.push_back(stage.start(client, {.key = fmt::format("k{}", gets.size())}));
  expect(client.told_to_wait() == 0, "a calm load is never refused");
  stage.world.run_for(kAtOnce);
  return client.stats().bytes_sent < sent + (count * sizeof(wire::VerbHeader));
}

// Runs a game's ticks of gets. Returns how many ticks were held back.
int play_calm_ticks(Stage& stage, ClientProcess& client, int ticks, int gets_each, Duration tick = 50ms) {
  std::vector<Stage::Pending> gets;
  int held = 0;
  for (; ticks > 0; --ticks) {
    held += is_held(stage, client, gets_each, gets) ? 1 : 0;
    stage.world.run_for(tick - kAtOnce);
  }
  for (const Stage::Pending& get : gets)
    expect(stage.finish(get).status == TESSERA_ABSENT, "a get is answered");
  return held;
}

// Replies begin to take longer than they did, which is how a home with a long queue looks to its clients.
void a_late_home_gets_fewer_and_larger_messages(Stage& stage) {
  ClientProcess& client = stage.client("score");
  const auto count_messages = [&] {
    play_calm_ticks(stage, client, 400, 12, 5ms);
    const uint64_t before = client.stats().messages;
    play_calm_ticks(stage, client, 200, 12, 5ms);
    return client.stats().messages - before;
  };
  const uint64_t prompt = count_messages();
  const Duration usual = std::exchange(stage.network.weather.latency, 7ms);
  const uint64_t late = count_messages();
  expect(late < prompt / 2, fmt::format("a late home got {} messages, and a prompt one {}", late, prompt));
  stage.network.weather.latency = usual;
  expect(count_messages() > prompt * 9 / 10, "no tick waits for another once the home has recovered");
  expect(play_calm_ticks(stage, client, 20, 12) == 0, "nothing is held back then");
}

template <bool FailsOver>
void one_stall_holds_nothing_back(Stage& stage) {
  if (!FailsOver) stage.edit([](Spec& spec) { spec.tuning.silence_ms = 10'000; });
  stage.world.run_for(1s);
  ClientProcess& client = stage.client("score");
  Machine& home = stage.home().machine;
  home.pause();
  stage.world.after(200ms, [&] { home.resume(); });
  if (FailsOver) {
    // Until the failover ends, a tick has no home to go to.
    std::vector<Stage::Pending> gets;
    while (gets.empty() || client.in_flight() > 0) {
      is_held(stage, client, 12, gets);
      stage.world.run_for(50ms - kAtOnce);
    }
  }
  expect(play_calm_ticks(stage, client, 20, 12) == 0, "one stall holds nothing back");
}

void a_slowed_client_takes_no_burst_of_writes(Stage& stage) {
  ClientProcess& client = stage.open_client({.burst_bytes = 16 * kKiB});
  const auto count_refused = [&] {
    std::vector<Stage::Pending> puts;
    while (puts.size() < 20)
      puts.push_back(stage.start(client, putting(fmt::format("save{}", puts.size()), std::string(100, 'v'))));
    const size_t refused = client.told_to_wait();
    for (const auto& put : puts) expect(stage.finish(put).status == TESSERA_OK, "a put failed");
    return refused;
  };
  expect(count_refused() == 0, "a burst is accepted while the home is prompt");
  stage.network.weather.latency = 28ms;
  expect(play_calm_ticks(stage, client, 60, 12) > 10, "the story slowed the client");
  expect(count_refused() > 0, "it is not while the keeper has to queue too");
}

// One part of a message in thirty is late by as much as a retransmission takes, and the rest are prompt.
void lost_packets_are_not_taken_for_overload(Stage& stage) {
  ClientProcess& client = stage.client("score");
  stage.network.weather.lag_odds = 30;
  stage.network.weather.lag = 200ms;
  const int held = play_calm_ticks(stage, client, 2000, 12);
  expect(held <= 30, fmt::format("hardly any tick is held back, and {} were", held));
}

// Each of these loads holds far more than it finishes in the wanted time, and no limit would shorten its
// waits.
void a_far_client_is_not_taken_for_overloaded(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 10'000; });
  stage.world.run_for(1s);
  stage.network.weather.latency = 60ms;
  play_calm_ticks(stage, stage.client(), 16, 150);
}

void a_slow_poller_is_not_taken_for_overloaded(Stage& stage) {
  play_calm_ticks(stage, stage.open_client({}, 250ms), 10, 900, 250ms);
}

std::vector<Stage::Pending> start_gets(Stage& stage, ClientProcess& client, int count) {
  std::vector<Stage::Pending> gets;
  while (count-- > 0) gets.push_back(stage.start(client, {.key = fmt::format("k{}", count)}));
  return gets;
}

void expect_absent(Stage& stage, const std::vector<Stage::Pending>& gets) {
  for (const Stage::Pending& get : gets)
    expect(stage.finish(get).status == TESSERA_ABSENT, "a get is answered");
}

void a_get_behind_a_long_step_keeps_its_deadline(Stage& stage) {
  ClientProcess& client = stage.client("score");
  stage.network.weather.latency = 20ms;
  play_calm_ticks(stage, client, 40, 12);
  const auto gets = start_gets(stage, client, 12);
  stage.world.run_for(1ms);
  const Duration start = stage.world.now();
  stage.finish(stage.start(client, {.key = "score", .timeout = 10ms}));
  expect(stage.world.now() - start < 12ms, "a get that comes between steps ends by its deadline");
  expect_absent(stage, gets);
}

void a_full_batch_is_not_held(Stage& stage) {
  ClientProcess& client = stage.client("score");
  stage.network.weather.latency = 14ms;
  expect(play_calm_ticks(stage, client, 30, 12) > 5, "the story slowed the client");
  for (int batch = 0; batch < 2; ++batch) {
    // Any step waits for the replies to the last, so none may be owed.
    for (uint64_t messages = 0; std::exchange(messages, client.stats().messages) != client.stats().messages;)
      stage.world.run_for(4 * stage.network.weather.latency);
    std::vector<Stage::Pending> gets;
    expect(!is_held(stage, client, 2100, gets), "to wait for more would only lengthen the queue");
    expect_absent(stage, gets);
  }
}

void a_first_batch_is_accepted_whole(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 10'000; });
  stage.world.run_for(1s);
  ClientProcess& client = stage.client();
  stage.home().machine.link_bytes_per_ms = 1000;
  const auto gets = start_gets(stage, client, 5000);
  expect(client.told_to_wait() == 0, "nothing has shown an overload yet");
  expect_absent(stage, gets);
  stage.home().machine.link_bytes_per_ms = 0;
}

void a_patient_client_keeps_its_large_batches(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 10'000; });
  stage.world.run_for(1s);
  const auto count_refused = [&](const ClientSettings& settings) {
    ClientProcess& client = stage.open_client(settings);
    stage.home().machine.link_bytes_per_ms = 1000;
    size_t refused = 0;
    for (int batch = 0; batch < 4; ++batch) {
      const auto gets = start_gets(stage, client, 2000);
      refused += client.told_to_wait();
      expect_absent(stage, gets);
    }
    stage.home().machine.link_bytes_per_ms = 0;
    return refused;
  };
  expect(count_refused({}) > 0, "such batches are too slow for a game");
  expect(count_refused({.timeout = 50s}) == 0, "they are not for a loader");
  expect(count_refused({.restores = true}) == 0, "nor for a restore");
}

void a_paused_shard_leaves_room_for_the_others(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 10'000; });
  stage.world.run_for(1s);
  ClientProcess& client = stage.open_client({.max_in_flight = 400});
  play_calm_ticks(stage, client, 2, 40);  // A shard that has never answered is limited in any case.
  Machine& home = stage.home().machine;
  home.pause();
  const Geometry& geometry = stage.view().geometry();
  std::array<int, 2> refused{};
  for (int number = 0; number < 1600; ++number) {
    const std::string key = fmt::format("k{}", number);
    const bool is_accepted = client.offer_raw(
        {.size = sizeof(tessera_request), .op = TESSERA_GET, .key = {key.data(), key.size()}},
        [&](const tessera_result& result) {
          if (result.status != TESSERA_ABSENT) stage.world.fail("an accepted get failed");
        });
    refused.at(KeyHash(key, geometry.hash_seed).shard(geometry.shards)) += is_accepted ? 0 : 1;
    if (number % 40 == 39) stage.world.run_for(50ms);
  }
  home.resume();
  stage.await("the gets have ended", [&] { return client.in_flight() == 0; });
  expect(refused[0] > 0, "the story offered the shard more than the client may hold");
  expect(refused[1] == 0, fmt::format("{} gets of the other shard were refused", refused[1]));
}

// Offers ticks of 900 gets, and drops what is refused. Returns the most that the client has held.
size_t offer_ticks(Stage& stage, ClientProcess& client, int ticks) {
  size_t most = 0;
  for (int number = 1; number <= ticks * 900; ++number) {
    const std::string key = fmt::format("k{}", number);
    client.offer_raw({.size = sizeof(tessera_request), .op = TESSERA_GET, .key = {key.data(), key.size()}},
                     [&stage](const tessera_result& result) {
                       if (result.status != TESSERA_ABSENT) stage.world.fail("an accepted get failed");
                     });
    most = std::max<size_t>(most, client.stats().in_flight);
    if (number % 900 == 0) stage.world.run_for(50ms);
  }
  return most;
}

// All its keys lie in one shard, as placed keys do, so no other can show it an overload.
template <bool IsNew>
void a_client_gathers_little_for_a_silent_home(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 10'000; });
  stage.world.run_for(1s);
  ClientProcess& client = stage.client();
  if (!IsNew) {
    stage.home().machine.link_bytes_per_ms = 1000;
    offer_ticks(stage, client, 40);
  }
  stage.hold(stage.home(), client);
  const size_t most = offer_ticks(stage, client, 50);
  stage.home().machine.link_bytes_per_ms = 0;
  stage.release(stage.home(), client);
  stage.await("the gets have ended", [&] { return client.in_flight() == 0; });
  expect(most <= 8 * 900, fmt::format("it gathered {} gets", most));
  offer_ticks(stage, client, 20);
  play_calm_ticks(stage, client, 3, 900);
}

// Whenever it runs again, the replies are there already, so the home never seems late.
void a_client_that_lacks_a_processor_accepts_less(Stage& stage) {
  ClientProcess& client = stage.client("score");
  const auto count_refused = [&](Duration stall) {
    const uint64_t messages = client.stats().messages;
    const auto gets = start_gets(stage, client, 400);
    const size_t refused = client.told_to_wait();
    while (client.stats().messages == messages) stage.world.run_for(5us);
    client.machine.pause();
    stage.world.run_for(stall);
    client.machine.resume();
    expect_absent(stage, gets);
    return refused;
  };
  for (int batch = 0; batch < 3; ++batch) expect(count_refused(100ms) == 0, "short stalls cause no refusal");
  count_refused(800ms);
  expect(count_refused(1ms) == 0, "nor does one long stall");
  std::vector<size_t> refused;
  while (refused.size() < 3) refused.push_back(count_refused(800ms));
  expect(std::ranges::max(refused) > 0, "a client whose gets are slow is refused");
  for (int batch = 0; batch < 3; ++batch) count_refused(1ms);
  expect(count_refused(1ms) == 0, "it is refused no more once it has recovered");
}

// Its caller has a tick's worth of requests for each moment that it has missed, and submits them all.
void a_stalled_client_is_not_flooded(Stage& stage) {
  ClientProcess& client = stage.client("score");
  const auto stall = [&] {
    const uint64_t messages = client.stats().messages;
    auto gets = start_gets(stage, client, 40);
    while (client.stats().messages == messages) stage.world.run_for(5us);
    client.machine.pause();
    stage.world.run_for(800ms);
    return gets;
  };
  auto gets = stall();
  client.machine.resume();
  expect_absent(stage, gets);
  expect_absent(stage, start_gets(stage, client, 40));
  gets = start_gets(stage, client, 2000);
  expect(client.told_to_wait() == 0, "a stall is forgotten once gets are quick and nothing has piled up");
  expect_absent(stage, gets);

  stall();
  gets = start_gets(stage, client, 2000);
  expect(client.told_to_wait() > 1500, "it refuses what has piled up, before any get has ended");
  client.machine.resume();
  const Duration start = stage.world.now();
  expect_absent(stage, gets);
  expect(stage.world.now() - start < 200ms, "a client that has recovered soon catches up");
}

// No client has had a reply that could show the overload, and each batch alone would take under 200 ms.
void a_crowd_sends_its_first_batches_at_once(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = 10'000; });
  stage.world.run_for(1s);
  const Clients crowd = open_clients(stage, 16);
  stage.home().machine.link_bytes_per_ms = 2000;
  std::vector<Stage::Pending> gets;
  for (ClientProcess* client : crowd) {
    for (int k = 0; k < 800; ++k) gets.push_back(stage.start(*client, {.key = key(k), .timeout = 1500ms}));
  }
  for (const Stage::Pending& get : gets)
    expect(stage.finish(get).status == TESSERA_ABSENT, "an accepted get is answered");
  stage.home().machine.link_bytes_per_ms = 0;
}

void the_index_is_due_to_grow_while_etcd_is_down(Stage& stage) {
  stage.must_reach("index rehashed");
  ClientProcess& client = stage.client();
  stage.network.block(stage.keeper().machine, stage.etcd.machine());
  stage.world.run_for(3s);
  stage.put_some(40);
  stage.until_folded();
  // Several times the log, which only folding can make room for.
  for (int i = 0; i < 150; ++i) stage.put(client, "item0", std::to_string(i) + std::string(400, '.'));
  expect(stage.view().rehashes == 0, "the story kept the index from growing");
  stage.network.unblock(stage.keeper().machine, stage.etcd.machine());
  stage.await("the index grows", [&] { return stage.view().rehashes > 0; });
}

}  // namespace

std::vector<Story> overload_stories() {
  const Stage::Cast cast{.slots = 256, .log_unit_bytes = 64};
  const Stage::Cast roomy{.slots = 2048,
                          .log_bytes = 256 * kKiB,
                          .log_unit_bytes = 2048,
                          .extent_bytes = 64 * kKiB,
                          .region_bytes = 4 * kMiB};
  const Stage::Cast narrow{.slots = 256, .log_bytes = 128 * kKiB};
  const Stage::Cast tiny{.slots = 256, .log_bytes = 8 * kKiB, .log_unit_bytes = 128};
  return {
      {"WritesAreToldToWaitAndGetsAreNot", writes_are_told_to_wait_and_gets_are_not, {.slots = 256}, {}},
      {"TheIndexIsDueToGrowWhileEtcdIsDown",
       the_index_is_due_to_grow_while_etcd_is_down,
       {.fold_age_ms = 200},
       {}},
      {"ABurstIsMoreThanCanBeFoldedInTime",
       a_burst_is_more_than_can_be_folded_in_time,
       {.slots = 2048, .log_unit_bytes = 64},
       {}},
      {"ABurstOfInsertsWaitsForTheIndexToGrow",
       a_burst_of_inserts_waits_for_the_index_to_grow<100>,
       {.fold_age_ms = 10, .slots = 16, .log_unit_bytes = 64},
       {}},
      {"ABurstOfInsertsWaitsForAStillSlowerKeeper",
       a_burst_of_inserts_waits_for_the_index_to_grow<160>,
       {.fold_age_ms = 10, .slots = 16, .log_unit_bytes = 64},
       {},
       "an accepted write failed"},  // burst-of-inserts-is-late
      {"InsertsThatHaveWaitedCountAgainstTheLog",
       inserts_that_have_waited_count_against_the_log,
       cast,
       {"inserts_stay_aside"}},
      {"ASmallIndexGrowsInOneStep",
       raced<a_small_index_grows_in_one_step, 3>,
       cast,
       {"a_step_for_each_table"}},
      {"ALargeWriteIsAcceptedAndShutsOutNoOther", a_large_write_is_accepted_and_shuts_out_no_other, {}, {}},
      {"ALateHomeGetsFewerAndLargerMessages", a_late_home_gets_fewer_and_larger_messages, {}, {}},
      {"OneStallHoldsNothingBack", one_stall_holds_nothing_back<false>, {}, {}},
      {"OneStallHoldsNothingBackAfterAFailover", one_stall_holds_nothing_back<true>, {}, {}},
      {"ASlowedClientTakesNoBurstOfWrites", a_slowed_client_takes_no_burst_of_writes, {.slots = 256}, {}},
      {"LostPacketsAreNotTakenForOverload", lost_packets_are_not_taken_for_overload, {}, {}},
      {"AFarClientIsNotTakenForOverloaded",
       a_far_client_is_not_taken_for_overloaded,
       {},
       {"distance_is_load"}},
      {"ASlowPollerIsNotTakenForOverloaded",
       a_slow_poller_is_not_taken_for_overloaded,
       {},
       {"distance_is_load"}},
      {"AGetBehindALongStepKeepsItsDeadline",
       a_get_behind_a_long_step_keeps_its_deadline,
       {},
       {"urgent_get_waits"}},
      {"AFullBatchIsNotHeld", a_full_batch_is_not_held, {}, {}},
      {"AFirstBatchIsAcceptedWhole", a_first_batch_is_accepted_whole, {}, {}},
      {"APatientClientKeepsItsLargeBatches", a_patient_client_keeps_its_large_batches, {}, {}},
      {"APausedShardLeavesRoomForTheOthers",
       a_paused_shard_leaves_room_for_the_others,
       {.servers = 10, .groups = 2, .shards = 2},
       {"paused_shard_takes_all"}},
      {"ANewClientGathersLittleForASilentHome", a_client_gathers_little_for_a_silent_home<true>, {}, {}},
      {"AnOverloadedClientGathersLittleForASilentHome",
       a_client_gathers_little_for_a_silent_home<false>,
       {},
       {}},
      {"AClientThatLacksAProcessorAcceptsLess", a_client_that_lacks_a_processor_accepts_less, {}, {}},
      {"AStalledClientIsNotFlooded", a_stalled_client_is_not_flooded, {}, {}},
      {"ACrowdSendsItsFirstBatchesAtOnce",
       a_crowd_sends_its_first_batches_at_once,
       {},
       {},
       "an accepted get is answered"},  // first-batches-of-a-storm
      {"AFewDistantLoadersNeverLetUp", distant_loaders_never_let_up<3>, roomy, {}},
      {"ACrowdOfDistantLoadersNeverLetsUp",
       distant_loaders_never_let_up<30>,
       roomy,
       {},
       "a put failed"},  // crowd-of-loaders
      {"PutsCrossANarrowLink", puts_cross_a_narrow_link<false>, narrow, {}},
      {"PutsCrossANarrowLinkBetweenResizes",
       puts_cross_a_narrow_link<true>,
       narrow,
       {},
       "every put crosses the link"},  // resizes-restart-slow-puts
      {"ATransactionOfOneKeySharesATinyLog", a_transaction_shares_a_tiny_log<1>, tiny, {}},
      {"ATransactionOfTenKeysSharesATinyLog",
       a_transaction_shares_a_tiny_log<10>,
       tiny,
       {},
       "the transaction gets its share"},  // transaction-starves-in-a-tiny-log
      {"FloodingClientsShareTheLog", flooding_clients_share_the_log, cast, {}},
      {"WritersOutrunAKeeperThatIsBoundByRoundTrips",
       writers_outrun_a_keeper_that_is_bound_by_round_trips,
       {},
       {}},
      {"ALargeValueGetsThroughAFloodOfSmallOnes", a_large_value_gets_through_a_flood_of_small_ones, cast, {}},
      {"LargeAndSmallWritersGetEqualBytes", large_and_small_writers_get_equal_bytes, cast, {}},
      {"LargeWritesTakeTurns", large_writes_take_turns, cast, {}},
      {"DeadClientsLeaveNoRunForALargeValue",
       dead_clients_leave_no_run_for_a_large_value,
       {.log_bytes = 8 * kKiB},
       {}},
      {"ASlowWriterFillsHalfOfAnUnfoldedLog",
       a_slow_writer_fills_half_of_an_unfolded_log,
       {.log_bytes = 128 * kKiB, .log_unit_bytes = 64, .extent_bytes = 32 * kKiB},
       {}},
      {"ASlowWriterGetsThroughAFloodOfFastOnes",
       a_slow_writer_gets_through_a_flood_of_fast_ones,
       {.slots = 256, .log_bytes = 8 * kKiB, .log_unit_bytes = 64},
       {}},
  };
}

}  // namespace tessera::sim
