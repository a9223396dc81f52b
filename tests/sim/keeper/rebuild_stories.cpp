#include "format/loan.h"
#include "sim/audit.h"
#include "sim/races.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

std::string item(uint64_t number) { return fmt::format("item{}", number); }

void fill(Stage& stage, uint64_t keys, char letter = 'v') {
  ClientProcess& client = stage.client();
  for (uint64_t key = 0; key < keys; ++key) stage.put(client, item(key), std::string(550, letter));
  stage.until_folded();
}

std::vector<Segment> segments_of(Stage& stage) { return stage.image().segments(stage.view().copies.front()); }

uint64_t block_bytes_on(Stage& stage, const ServerProcess* server) {
  uint64_t bytes = 0;
  for (const Segment& segment : segments_of(stage)) {
    for (const Column& column : segment.columns) {
      if (stage.image().server(column.member) == server)
        bytes += segment.stripes * stage.view().geometry().cell_bytes;
    }
  }
  return bytes;
}

// Of the servers that have no copy.
ServerProcess& fullest(Stage& stage) {
  return *std::ranges::max(stage.bystanders(), {},
                           [&](const auto* each) { return block_bytes_on(stage, each); });
}

bool is_rebuilt(Stage& stage) { return block_bytes_on(stage, nullptr) == 0; }

void until_rebuilt(Stage& stage, Duration limit) {
  for (const Duration end = stage.world.now() + limit; !is_rebuilt(stage); stage.world.run_for(10ms))
    expect(stage.world.now() < end, fmt::format("the blocks are rebuilt within {} ms", limit / 1ms));
}

// Each time it is the emptiest server, and so the best place for what it has lost.
void a_rebuild_ends_while_a_server_keeps_crashing(Stage& stage) {
  fill(stage, 12'000);
  stage.edit([](Spec& spec) { spec.tuning.rebuild_mib_per_s = 1; });
  stage.world.run_for(1s);
  ServerProcess& victim = fullest(stage);
  const Duration alone = block_bytes_on(stage, &victim) * 1000 / kMiB * 1ms;
  const Duration end = stage.world.now() + (2 * alone) + 3s;
  for (victim.kill(); !is_rebuilt(stage); victim.kill()) {
    expect(stage.world.now() < end, "the rebuild ends");
    stage.world.run_for(100ms);
    victim.start();
    for (int look = 0; look < 100; ++look) {
      stage.world.run_for(10ms);
      if (is_rebuilt(stage)) return;
    }
  }
}

// ---- Where blocks lie ----

using Blocks = std::map<std::tuple<ShardId, uint32_t, size_t>, const ServerProcess*>;  // Null if it is lost.

Blocks blocks_of_all_shards(Stage& stage) {
  Blocks blocks;
  for (const auto& [shard, view] : stage.views()) {
    ShardImage image(stage, view);
    for (const Segment& segment : image.segments(view.copies.front())) {
      for (size_t column = 0; column < segment.columns.size(); ++column)
        blocks[{shard, segment.id, column}] = image.server(segment.columns[column].member);
    }
  }
  return blocks;
}

Blocks fill_all_homes(Stage& stage) {
  stage.edit([](Spec& spec) {
    spec.tuning.homes = spec.servers.size();
    spec.tuning.fold_age_ms = 50;
  });
  for (int second = 0; stage.count_homes() < stage.views().size(); ++second) {
    expect(second < 60, "every shard gets a home of its own");
    stage.world.run_for(1s);
  }
  stage.world.run_for(3s);
  fill(stage, 200);
  stage.world.run_for(1s);
  return blocks_of_all_shards(stage);
}

void each_shard_keeps_to_its_servers(Stage& stage) {
  std::map<ShardId, std::set<const ServerProcess*>> used;
  for (const auto& [block, server] : fill_all_homes(stage)) used[std::get<0>(block)].insert(server);
  for (const auto& [shard, servers] : used) {
    expect(servers.size() == stage.view().geometry().columns() &&
               servers.contains(&stage.server(stage.copy_servers(shard).front())),
           "a shard's blocks lie on its home and on no more servers than they must");
  }
}

// The heir should have parity now, but not at the price of moving any.
void a_crash_moves_only_what_it_has_lost(Stage& stage) {
  const Blocks before = fill_all_homes(stage);
  ServerProcess& victim = stage.home();
  victim.kill();
  stage.world.run_for(3s);
  const Blocks after = blocks_of_all_shards(stage);
  for (const auto& [block, server] : before) {
    const auto now = after.find(block);
    if (now == after.end()) continue;
    expect(server == &victim ? now->second != nullptr : now->second == server,
           "a lost block is rebuilt, and any other stays");
  }
}

// ---- What the links have to spare ----

void a_rebuild_takes_what_the_links_spare(Stage& stage) {
  constexpr uint64_t kKeys = 12'000;
  constexpr uint64_t kBytesPerMs = 20'000;
  fill(stage, kKeys);
  ClientProcess& reader = stage.client();
  for (uint64_t key = 0; key < kKeys; key += 100) stage.get(reader, item(key));
  for (ServerProcess& server : stage.servers) server.machine.link_bytes_per_ms = kBytesPerMs;
  ServerProcess& victim = fullest(stage);
  // Each source sends as much as was lost.
  const Duration least = block_bytes_on(stage, &victim) / kBytesPerMs * 1ms;
  victim.kill();
  stage.until_probe("decoded from parity");
  const Duration began = stage.world.now();
  std::vector<Duration> waits;
  for (; !is_rebuilt(stage); stage.world.run_for(1ms)) {
    const Duration asked = stage.world.now();
    stage.get(reader, item(stage.world.dice.below(kKeys)));
    waits.push_back(stage.world.now() - asked);
    expect(asked < began + (3 * least), "the rebuild gets a good share of the links");
  }
  expect(std::ranges::max(waits) < 10ms, fmt::format("no get waits {} ms", std::ranges::max(waits) / 1ms));
}

// Until the keeper's counters show that the work is done.
void expect_quick_gets_during(Stage& stage, ClientProcess& reader, uint64_t keys,
                              const std::function<bool(const Report&)>& is_done) {
  const RegionOffset report = Directory(stage.view().geometry()).report(ShardId{0});
  Duration longest{};
  for (const Duration end = stage.world.now() + 5s; !is_done(load<Report>(&stage.home().region()[report]));
       stage.world.run_for(1ms)) {
    const Duration asked = stage.world.now();
    stage.get(reader, item(stage.world.dice.below(keys)));
    longest = std::max(longest, stage.world.now() - asked);
    expect(asked < end, "the work gets a good share of the links");
  }
  expect(longest < 15ms, fmt::format("no get waits {} ms", longest / 1ms));
}

Duration longest_until(Stage& stage, ClientProcess& client, const Request& request, std::string_view probe) {
  bool is_reached = false;
  const ProbeWatch watch([&](std::string_view name) { is_reached = is_reached || name == probe; });
  Duration longest{};
  for (const Duration end = stage.world.now() + 8s;; stage.world.run_for(2ms)) {
    if (is_reached) return longest;
    const Duration asked = stage.world.now();
    expect(stage.finish(stage.start(client, request)).status == TESSERA_OK, "the request is answered");
    longest = std::max(longest, stage.world.now() - asked);
    expect(asked < end, "the work ends in time");
  }
}

// On these links every slice is late.
void narrow_the_links(Stage& stage) {
  for (ServerProcess& server : stage.servers) server.machine.link_bytes_per_ms = 2000;
}

// Nearly all of its records are dead. Reading 2,200 takes half of the time that a fold may give way.
ClientProcess& release_a_long_fold(Stage& stage, uint64_t records) {
  stage.edit([](Spec& spec) {
    spec.tuning.fold_paused = 1;
    spec.tuning.silence_ms = Tuning{}.silence_ms;
  });
  stage.world.run_for(1s);
  ClientProcess& client = stage.client();
  for (uint64_t i = 0; i < records; ++i) stage.put(client, item(i % 20), std::string(550, 'v'));
  stage.world.run_for(3s);
  narrow_the_links(stage);
  stage.edit([](Spec& spec) { spec.tuning.fold_paused = 0; });
  stage.await("the keeper may fold", [&] { return stage.view().spec.tuning.fold_paused == 0; });
  return client;
}

void a_fold_that_is_short_of_time_sends_no_burst(Stage& stage) {
  const Request put{.op = TESSERA_PUT, .key = item(0)};
  // At the least rate, many of them would be left when its time is up.
  const Duration longest = longest_until(stage, release_a_long_fold(stage, 3000), put, "stripes written");
  expect(longest < 80ms, fmt::format("no put waits {} ms", longest / 1ms));
}

void a_failover_waits_for_no_fold(Stage& stage) {
  release_a_long_fold(stage, 2200);
  stage.world.run_for(100ms);
  stage.home().kill();
  const Duration died = stage.world.now();
  stage.until_probe("fenced");
  expect(stage.world.now() < died + 120ms, "the fence comes at once");
}

void an_index_is_copied_on_what_the_links_spare(Stage& stage) {
  fill(stage, 1);
  ClientProcess& reader = stage.client();
  narrow_the_links(stage);
  stage.home().kill();
  stage.until_failover();
  stage.get(reader, item(0));
  const Duration longest = longest_until(stage, reader, {.key = item(0)}, "index copied");
  expect(longest < 40ms, fmt::format("no get waits {} ms", longest / 1ms));
}

// The shard's blocks wait for it.
void an_index_is_copied_in_time_over_long_round_trips(Stage& stage) {
  fill(stage, 1);
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = Tuning{}.silence_ms; });
  stage.world.run_for(1s);
  stage.keeper().machine.link_delay = 30ms;
  stage.home().kill();
  stage.until_probe("some of the index copied");
  const Duration began = stage.world.now();
  stage.until_probe("index copied");
  expect(stage.world.now() < began + 12s, fmt::format("it takes {} ms", (stage.world.now() - began) / 1ms));
}

void an_heir_leaves_its_log_to_the_standby(Stage& stage) {
  constexpr uint64_t kKeys = 100;
  constexpr uint64_t kBytesPerMs = 1000;
  stage.home().kill();
  stage.until_failover();
  stage.await_whole();
  ClientProcess& client = stage.client();
  for (uint64_t key = 0; key < kKeys; ++key) stage.put(client, item(key), std::string(550, 'v'));
  stage.home().machine.link_bytes_per_ms = kBytesPerMs;
  const Duration began = stage.world.now();
  for (int tick = 0; tick < 10; ++tick) {
    std::vector<Stage::Pending> gets(kKeys);
    for (uint64_t key = 0; key < kKeys; ++key) gets[key] = stage.start(client, {.key = item(key)});
    for (const Stage::Pending& get : gets) expect(stage.finish(get).value.size() == 550, "a get is answered");
  }
  expect(stage.world.now() - began < 10 * kKeys * 550 / kBytesPerMs / 2 * 1ms,
         "most values pass the heir by");
}

void upkeep_takes_what_the_links_spare(Stage& stage) {
  constexpr uint64_t kKeys = 2000;
  for (ServerProcess& server : stage.servers) server.machine.link_bytes_per_ms = 10'000;
  fill(stage, kKeys);
  ClientProcess& client = stage.client();
  stage.world.run_for(1s);
  stage.edit([](Spec& spec) { ++spec.scrubs_requested; });
  expect_quick_gets_during(stage, client, kKeys, [](const Report& report) { return report.scrubs_done > 0; });

  const Report before = stage.await_whole().total;
  stage.keeper().machine.pause();
  for (uint64_t key = 0; key < kKeys; key += 4) stage.put(client, item(key), std::string(550, 'w'));
  stage.keeper().machine.resume();
  expect_quick_gets_during(stage, client, kKeys, [&](const Report& report) {
    return report.cleaned_bytes > before.cleaned_bytes + (before.live_bytes / 2);
  });
}

void a_rebuild_goes_on_where_nothing_is_spare(Stage& stage) {
  fill(stage, 2000);
  stage.keeper().machine.link_delay = 10ms;
  fullest(stage).kill();
  until_rebuilt(stage, 6s);
}

// Returns the percentage of a link of that speed which the rebuild has taken from each source.
int64_t rebuild_on_links_of(Stage& stage, uint32_t mbit, Duration keepers_delay, uint64_t keys = 4000) {
  fill(stage, keys);
  stage.edit([&](Spec& spec) { spec.tuning.link_mbit = mbit; });
  stage.world.run_for(1s);
  stage.keeper().machine.link_delay = keepers_delay;
  ServerProcess& victim = fullest(stage);
  const uint64_t lost = block_bytes_on(stage, &victim);
  victim.kill();
  stage.until_probe("decoded from parity");
  const Duration began = stage.world.now();
  until_rebuilt(stage, 20s);
  return static_cast<int64_t>(lost * 8 * 100 / mbit) / ((stage.world.now() - began) / 1us);
}

void a_rebuild_keeps_to_its_limit(Stage& stage) {
  const int64_t percent = rebuild_on_links_of(stage, 16, 0ms);
  expect(percent >= 20 && percent <= 30, fmt::format("it takes a quarter of the links, not {}%", percent));
}

// Every slice is late.
void a_rebuild_gets_its_reserve(Stage& stage) {
  const int64_t percent = rebuild_on_links_of(stage, 160, 3ms);
  expect(percent >= 7, fmt::format("it takes about a tenth of the links, not {}%", percent));
}

// As between machines under load. Each step of the rebuild takes half a second.
void a_rebuild_gets_its_reserve_over_long_round_trips(Stage& stage) {
  stage.edit([](Spec& spec) { spec.tuning.silence_ms = Tuning{}.silence_ms; });
  const int64_t percent = rebuild_on_links_of(stage, 56, 60ms, 12'000);
  expect(percent >= 7 && percent <= 25, fmt::format("it takes about a tenth of the links, not {}%", percent));
}

// The damage lies behind the first parts of its blocks, which are made before anything is owed.
void a_rebuild_that_catches_up_meets_damage(Stage& stage) {
  fill(stage, 4000);
  stage.edit([](Spec& spec) {
    spec.tuning.link_mbit = 160;
    spec.tuning.silence_ms = Tuning{}.silence_ms;
  });
  stage.world.run_for(1s);
  stage.keeper().machine.link_delay = 30ms;
  const auto bytes_of_block = [&](const Segment& segment, uint32_t column) {
    return stage.image().column(segment, column).first(segment.stripes * stage.view().geometry().cell_bytes);
  };
  ServerProcess& victim = *stage.image().server(segments_of(stage).front().columns[1].member);
  std::map<uint32_t, std::string> lost;  // By segment.
  for (const Segment& segment : segments_of(stage)) {
    if (stage.image().server(segment.columns[1].member) != &victim) continue;
    lost[segment.id] = bytes_in(bytes_of_block(segment, 1));
    bytes_of_block(segment, 0)[lost[segment.id].size() * 3 / 4] ^= 1;
  }
  stage.must_reach("rebuild catches up");
  victim.kill();
  until_rebuilt(stage, 60s);
  for (const Segment& segment : segments_of(stage)) {
    expect(!lost.contains(segment.id) || bytes_in(bytes_of_block(segment, 1)).starts_with(lost[segment.id]),
           "a new block is as the lost one was");
  }
  stage.keeper().machine.link_delay = 0ms;
  stage.edit([](Spec& spec) { ++spec.scrubs_requested; });
  stage.await("the scrub has ended", [&] { return stage.view().scrubs_done > 0; });
}

void what_is_read_most_is_rebuilt_first(Stage& stage) {
  fill(stage, 600);
  ServerProcess& victim = fullest(stage);
  // The oldest would come last.
  std::optional<std::pair<uint32_t, std::string>> oldest;
  const ShardImage image = stage.image();
  const std::vector<Segment> segments = segments_of(stage);
  for (const Slot slot : image.slots(image.view.copies.front())) {
    const std::optional<uint32_t> id = segment_of(image.geometry, slot);
    if (!id || (oldest && oldest->first <= *id)) continue;
    const Segment& segment = *std::ranges::find(segments, *id, &Segment::id);
    if (image.server(segment.columns[0].member) == &victim ||
        image.server(segment.columns[1].member) == &victim)
      oldest.emplace(*id, image.decode(*image.target(image.view.copies.front(), slot), slot.address())->key);
  }
  const uint64_t lost = block_bytes_on(stage, &victim);
  stage.keeper().machine.link_delay = 10ms;
  stage.edit([](Spec& spec) { spec.tuning.rebuild_mib_per_s = 1; });
  ClientProcess& reader = stage.client();
  stage.world.run_for(1s);
  victim.kill();
  const auto is_whole = [&](const Segment& segment) {
    return segment.id != oldest->first || std::ranges::all_of(segment.columns, [&](const Column& column) {
             return stage.image().server(column.member) != nullptr;
           });
  };
  for (; !std::ranges::all_of(segments_of(stage), is_whole); stage.world.run_for(10ms))
    stage.get(reader, oldest->second);
  expect(block_bytes_on(stage, nullptr) > lost / 2, "the block that is read comes before most others");
}

// ---- Helpers ----

// Returns keepers that are too new to be given the shard.
std::vector<KeeperProcess*> add_helpers(Stage& stage, size_t count) {
  stage.world.run_for(10s);
  std::vector<KeeperProcess*> helpers(count);
  for (KeeperProcess*& helper : helpers) helper = &stage.add_keeper();
  stage.world.run_for(1s);
  return helpers;
}

// The shard's keeper is then so far away that helpers find the rebuild under way. Its own helper stays out.
KeeperProcess& add_a_helper(Stage& stage) {
  KeeperProcess& owner = stage.keeper();
  KeeperProcess& helper = *add_helpers(stage, 1).front();
  owner.machine.link_delay = 10ms;
  owner.helper_thread().stall(1h);
  return helper;
}

void every_keeper_helps(Stage& stage) {
  constexpr uint64_t kBytesPerMs = 10'000;
  fill(stage, 12'000);
  const std::vector<KeeperProcess*> helpers = add_helpers(stage, 3);
  stage.keepers.front().machine.link_bytes_per_ms = kBytesPerMs / 5;
  for (KeeperProcess* helper : helpers) helper->machine.link_bytes_per_ms = kBytesPerMs;
  ServerProcess& victim = fullest(stage);
  const Duration alone = 2 * block_bytes_on(stage, &victim) / (kBytesPerMs / 5) * 1ms;
  stage.must_reach("block made by a helper");
  victim.kill();
  until_rebuilt(stage, alone / 2);
  await_rest(stage);
}

// The offers lie on several servers, and the first of them to answer keeps the helper busy. The shard's
// keeper offers more than the helper can make, so nothing but a block's time lies between two that it takes.
void a_helper_goes_on_at_another_server(Stage& stage) {
  fill(stage, 12'000);
  KeeperProcess& owner = stage.keeper();
  add_helpers(stage, 1).front()->machine.link_bytes_per_ms = 10'000;
  owner.machine.link_bytes_per_ms = 2000;
  owner.helper_thread().stall(1h);
  fullest(stage).kill();
  stage.until_probe("offer taken");
  Duration last = stage.world.now();
  Duration longest{};
  const ProbeWatch watch([&](std::string_view name) {
    if (name == "offer taken")
      longest = std::max(longest, stage.world.now() - std::exchange(last, stage.world.now()));
  });
  until_rebuilt(stage, 5s);
  expect(longest < 120ms, fmt::format("the helper does not take {} ms to find an offer", longest / 1ms));
}

// The first verb of a message, as it leaves.
struct Caught {
  ServerProcess* server = nullptr;
  uint64_t offset = 0;
  std::string body;

  Bytes in_memory() const { return bytes_in(server->region()).substr(offset, body.size()); }
};

// Only a helper sends a keeper's verbs to the extent table or beyond, if that keeper has no shard.
Caught until_helper_sends(Stage& stage, const KeeperProcess& helper, wire::Verb verb) {
  const uint64_t table = Directory(stage.view().geometry()).extent_entry(0);
  Caught caught;
  stage.network.on_send = [&](const Machine& from, const Machine& to, Bytes bytes) {
    if (&from != &helper.machine || caught.server != nullptr || bytes.size() < sizeof(wire::VerbHeader))
      return;
    const auto header = load<wire::VerbHeader>(bytes.data());
    if (header.verb == verb && header.offset >= table)
      caught = {&stage.server(to.name), header.offset,
                std::string(bytes.substr(sizeof header, header.length))};
  };
  stage.await("a helper sends that verb", [&] { return caught.server != nullptr; });
  stage.network.on_send = nullptr;
  return caught;
}

// Its WRITE is still on its way when the extent has come to hold another segment's block.
template <bool kOwnerDies>
void a_helper_writes_late(Stage& stage) {
  fill(stage, 600);
  KeeperProcess& owner = stage.keeper();
  KeeperProcess& helper = add_a_helper(stage);
  fullest(stage).kill();
  const Caught write = until_helper_sends(stage, helper, wire::Verb::kWrite);
  stage.hold(helper, *write.server);
  helper.kill();
  owner.machine.link_delay = 0ms;
  if (kOwnerDies) {
    owner.kill();
    stage.add_keeper();
  }
  until_rebuilt(stage, 10s);
  for (char letter = 'a'; letter < 'e' && write.in_memory() == write.body; ++letter) fill(stage, 600, letter);
  await_rest(stage);
  const bool was_there = write.in_memory() == write.body;
  stage.release(helper, *write.server);
  stage.world.run_for(100ms);
  expect(was_there || write.in_memory() != write.body, "no WRITE of a helper lands in memory that is reused");
}

void a_helper_is_paused(Stage& stage) {
  fill(stage, 600);
  KeeperProcess& helper = add_a_helper(stage);
  fullest(stage).kill();
  stage.until_probe("offer taken");
  stage.world.run_for(stage.world.dice.between(0us, 100us));
  helper.machine.pause();
  stage.must_reach("helper cut");
  until_rebuilt(stage, 10s);
  fill(stage, 600, 'w');
  helper.machine.resume();
  await_rest(stage);
}

void a_helper_loses_an_offer_to_another(Stage& stage) {
  fill(stage, 600);
  KeeperProcess& helper = add_a_helper(stage);
  fullest(stage).kill();
  const Caught take = until_helper_sends(stage, helper, wire::Verb::kCas);
  char* entry = &take.server->region()[take.offset];
  if (take.in_memory() == take.body) store(entry, LoanState{1'000'000, LoanState::kTaken}.entry(ShardId{0}));
  const Geometry geometry = stage.view().geometry();
  const uint64_t extent = (take.offset - Directory(geometry).extent_entry(0)) / kWordBytes;
  bool wrote = false;
  stage.network.on_send = [&](const Machine& from, const Machine& to, Bytes bytes) {
    if (&from != &helper.machine || &to != &take.server->machine || bytes.size() < sizeof(wire::VerbHeader))
      return;
    const auto header = load<wire::VerbHeader>(bytes.data());
    wrote |= header.verb == wire::Verb::kWrite && header.offset / geometry.extent_bytes == extent;
  };
  until_rebuilt(stage, 10s);
  stage.network.on_send = nullptr;
  expect(!wrote, "only the connection that the entry names writes to the extent");
}

// The story is that helper.
void an_offer_is_taken_as_it_is_withdrawn(Stage& stage) {
  fill(stage, 600);
  stage.keeper().helper_thread().stall(1h);
  ServerProcess& victim = fullest(stage);
  SendScheduler sender(stage.operator_thread, kSecret, 1s);
  std::map<std::string, Link> links;
  for (ServerProcess& server : stage.servers)
    links.try_emplace(server.machine.name, sender, server.machine.name, 0);
  stage.world.run_for(10ms);
  const Geometry geometry = stage.view().geometry();
  const Word not_lent = LoanState().entry(ShardId{0});
  Link* taker = nullptr;
  uint64_t extent = 0;
  stage.network.on_send = [&](const Machine& from, const Machine& to, Bytes bytes) {
    for (uint64_t each = 0; &from == &stage.keeper().machine && taker == nullptr &&
                            each < stage.layout.region_bytes / geometry.extent_bytes;
         ++each) {
      char* entry = &stage.server(to.name).region()[Directory(geometry).extent_entry(each)];
      if (LoanState::of(load<ExtentEntry>(entry)).stage != LoanState::kOffered ||
          bytes.find(std::string(entry, kWordBytes).append(bytes_of(not_lent))) == Bytes::npos)
        continue;
      taker = &links.at(to.name);
      extent = each;
      store(entry, LoanState{taker->welcome().connection, LoanState::kTaken}.entry(ShardId{0}));
    }
  };
  victim.kill();
  stage.await("an offer is withdrawn", [&] { return taker != nullptr; });
  stage.network.on_send = nullptr;
  until_rebuilt(stage, 10s);
  expect(taker->failed(), "the helper is cut before its extent holds a block");
}

// The helper copies what the snapshot had in that extent, and cannot know.
void a_helpers_source_goes_back(Stage& stage) {
  std::map<ServerProcess*, std::string> snapshots;
  for (ServerProcess* server : stage.bystanders()) snapshots[server] = server->snapshot();
  fill(stage, 600);
  const KeeperProcess& helper = add_a_helper(stage);
  ServerProcess& source = fullest(stage);
  stage.edit([&](Spec& spec) {
    for (ServerSpec& server : spec.servers) server.draining |= server.address == source.role.address;
  });
  until_helper_sends(stage, helper, wire::Verb::kCas);
  source.go_back(snapshots.at(&source));
  stage.world.run_for(5s);
  audit_copies(stage);
  await_rest(stage);
}

void a_helper_leaves_damage_to_the_shards_keeper(Stage& stage) {
  fill(stage, 600);
  add_a_helper(stage);
  ServerProcess& victim = fullest(stage);
  for (const Segment& segment : segments_of(stage)) {
    const uint32_t column = stage.image().server(segment.columns[0].member) == &victim ? 1 : 0;
    stage.image().column(segment, column)[stage.world.dice.below(uint64_t{64} * segment.stripes)] ^= 1;
  }
  stage.must_reach("offer taken");
  victim.kill();
  until_rebuilt(stage, 60s);
  stage.edit([](Spec& spec) { ++spec.scrubs_requested; });
  stage.await("the scrub has ended", [&] { return stage.view().scrubs_done > 0; });
}

void keepers_fail_while_they_help(Stage& stage) {
  fill(stage, 600);
  add_helpers(stage, 2);
  for (KeeperProcess& keeper : stage.keepers) keeper.machine.link_delay = 10ms;
  Dice& dice = stage.world.dice;
  ClientProcess& client = stage.client();
  for (int round = 0; round < 2; ++round) {
    ServerProcess& victim = fullest(stage);
    victim.kill();
    victim.start();
    for (int fault = 0; fault < 12; ++fault) {
      KeeperProcess& keeper = stage.keepers[dice.below(stage.keepers.size())];
      if (dice.one_in(8)) {
        keeper.crash();
        keeper.start();
      } else if (dice.one_in(3)) {
        dice.among(keeper.threads())->stall(dice.any_scale(10ms, 2s));
      } else {
        stage.network.break_connection(keeper.machine, dice.any_scale(10ms, 5s));
      }
      for (int put = 0; put < 30; ++put)
        stage.finish(stage.start(
            client, putting(item(dice.below(600)), fmt::format("{:.<550}", stage.world.now() / 1ns))));
      stage.world.run_for(dice.between(0ms, 200ms));
      audit_copies(stage);
    }
    await_rest(stage);
  }
}

}  // namespace

std::vector<Story> rebuild_stories() {
  constexpr Stage::Cast kSmall{
      .servers = 4, .fold_age_ms = 1, .slots = 2048, .max_segments = 256, .region_bytes = kMiB};
  const auto large = [](uint32_t extent_bytes) {
    return Stage::Cast{.servers = 4,
                       .fold_age_ms = 100,
                       .slots = 32'768,
                       .log_bytes = 512 * kKiB,
                       .log_unit_bytes = 4 * kKiB,
                       .extent_bytes = extent_bytes,
                       .max_segments = 256,
                       .region_bytes = 32 * kMiB};
  };
  Stage::Cast long_log = large(256 * kKiB);
  long_log.slots = 4096;
  long_log.log_bytes = 4 * kMiB;
  Stage::Cast longer_log = long_log;
  longer_log.log_bytes = 8 * kMiB;
  Stage::Cast longest_log = long_log;
  longest_log.log_bytes = 16 * kMiB;
  longest_log.region_bytes = 64 * kMiB;
  Stage::Cast long_index = large(512 * kKiB);
  long_index.slots = 65'536;
  Stage::Cast longer_index = long_index;
  longer_index.slots = 524'288;
  longer_index.region_bytes = 64 * kMiB;
  Stage::Cast two_parities = kSmall;
  two_parities.m = 2;
  two_parities.servers = 5;
  Stage::Cast large_with_two_parities = large(512 * kKiB);
  large_with_two_parities.m = 2;
  large_with_two_parities.servers = 6;
  return {
      {"EachShardOfAWideGroupKeepsToItsServers",
       each_shard_keeps_to_its_servers,
       {.servers = 8, .slots = 256, .shards = 3},
       {"no_stripe_sets"}},
      {"ACrashMovesOnlyWhatItHasLost",
       a_crash_moves_only_what_it_has_lost,
       {.servers = 6, .slots = 256, .shards = 2},
       {"moves_beside_a_rebuild"}},
      {"ARebuildTakesWhatTheLinksSpare",
       a_rebuild_takes_what_the_links_spare,
       large(512 * kKiB),
       {"fill_the_links"}},
      {"ARebuildEndsWhileAServerKeepsCrashing",
       a_rebuild_ends_while_a_server_keeps_crashing,
       large(64 * kKiB),
       {"rebuild_onto_a_crash_loop"}},
      {"UpkeepTakesWhatTheLinksSpare",
       upkeep_takes_what_the_links_spare,
       long_log,
       {"cleaning_fills_the_links", "forget_held_back"}},
      {"AFoldThatIsShortOfTimeSendsNoBurst",
       a_fold_that_is_short_of_time_sends_no_burst,
       longest_log,
       {"burst_at_the_deadline"}},
      {"AFailoverWaitsForNoFold", a_failover_waits_for_no_fold, longer_log, {"jobs_end_before_a_failover"}},
      {"AnIndexIsCopiedOnWhatTheLinksSpare",
       an_index_is_copied_on_what_the_links_spare,
       long_index,
       {"index_copy_fills_the_links"}},
      {"AnIndexIsCopiedInTimeOverLongRoundTrips",
       an_index_is_copied_in_time_over_long_round_trips,
       longer_index,
       {"index_copy_loses_time"}},
      {"AnHeirLeavesItsLogToTheStandby",
       an_heir_leaves_its_log_to_the_standby,
       {.slots = 512,
        .log_bytes = 256 * kKiB,
        .log_unit_bytes = 4 * kKiB,
        .extent_bytes = 32 * kKiB,
        .region_bytes = 4 * kMiB},
       {"only_homes_serve_logs"}},
      {"ARebuildGoesOnWhereNothingIsSpare", a_rebuild_goes_on_where_nothing_is_spare, large(64 * kKiB), {}},
      {"ARebuildKeepsToItsLimit", a_rebuild_keeps_to_its_limit, large(64 * kKiB), {}},
      {"ARebuildGetsItsReserve", a_rebuild_gets_its_reserve, large(512 * kKiB), {"rebuild_has_no_reserve"}},
      {"ARebuildGetsItsReserveOverLongRoundTrips",
       a_rebuild_gets_its_reserve_over_long_round_trips,
       large(kMiB),
       {"arrears_are_lost"}},
      {"ARebuildThatCatchesUpMeetsDamage",
       a_rebuild_that_catches_up_meets_damage,
       large_with_two_parities,
       {"flow_unchecked"}},
      {"WhatIsReadMostIsRebuiltFirst", what_is_read_most_is_rebuilt_first, kSmall, {"rebuild_unread_first"}},
      {"EveryKeeperHelps", every_keeper_helps, large(64 * kKiB), {}},
      {"AHelperGoesOnAtAnotherServer",
       raced<a_helper_goes_on_at_another_server, 3>,
       large(64 * kKiB),
       {"eager_at_one_server"}},
      {"AHelperWritesLate", a_helper_writes_late<false>, kSmall, {"take_back_without_cut"}},
      {"AHelperOfADeadKeeperWritesLate", a_helper_writes_late<true>, kSmall, {"free_loan_without_cut"}},
      {"AHelperIsPaused", a_helper_is_paused, kSmall, {}},
      {"AHelperLosesAnOfferToAnother", a_helper_loses_an_offer_to_another, kSmall, {"help_unasked"}},
      {"AnOfferIsTakenAsItIsWithdrawn", an_offer_is_taken_as_it_is_withdrawn, kSmall, {"take_back_blindly"}},
      {"AHelpersSourceGoesBack", a_helpers_source_goes_back, kSmall, {"trust_helpers_sources"}},
      {"AHelperLeavesDamageToTheShardsKeeper", a_helper_leaves_damage_to_the_shards_keeper, two_parities, {}},
      {"KeepersFailWhileTheyHelp", keepers_fail_while_they_help, kSmall, {}},
  };
}

}  // namespace tessera::sim
