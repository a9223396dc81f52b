#include "format/directory.h"
#include "keeper/space/wipe.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

constexpr uint32_t kPurgeAfterSeconds = 40;
constexpr std::string_view kPrivate = "home address";

std::string private_value() {
  std::string value;
  while (value.size() < 400) value += kPrivate;
  return value;
}

size_t servers_with_private_bytes(Stage& stage) {
  return std::ranges::count_if(stage.servers, [](ServerProcess& server) {
    return bytes_in(server.region()).find(kPrivate) != Bytes::npos;
  });
}

// Parity shows no value that a search could find. Once no segment is left, all of it lies in free extents.
void expect_unused_memory_to_be_zero(Stage& stage) {
  const Geometry& geometry = stage.view().geometry();
  const Directory directory(geometry);
  for (ServerProcess& server : stage.servers) {
    const Bytes region = bytes_in(server.region());
    for (uint64_t extent = directory.first_extent(geometry.extent_bytes, region.size());
         extent < region.size() / geometry.extent_bytes; ++extent) {
      const bool free = load<ExtentEntry>(&region[directory.extent_entry(extent)]).free();
      expect(!free || is_zero(region.substr(extent * geometry.extent_bytes, geometry.extent_bytes)),
             "a free extent is wiped");
    }
  }
}

enum class Trouble : uint8_t { kNone, kLoad, kFaults };

template <Trouble kTrouble>
void deleted_values_leave_every_server(Stage& stage) {
  stage.must_reach("free extent wiped");
  stage.edit([](Spec& spec) { spec.tuning.purge_after_s = kPurgeAfterSeconds; });
  ClientProcess& client = stage.client();
  // Few enough among the others that cleaning would never come to them.
  for (int key = 0; key < 300; ++key) {
    stage.put(client, fmt::format("item{}", key), std::string(400, 'v'));
    if (key % 50 == 0) stage.put(client, fmt::format("player{}", key / 50), private_value());
  }
  stage.world.run_for(stage.world.dice.any_scale(1ms, 20s));
  for (int key = 0; key < 3; ++key) stage.remove(client, fmt::format("player{}", key));
  for (int key = 3; key < 6; ++key) stage.put(client, fmt::format("player{}", key), "moved");
  const Duration end = stage.world.now() + (kPurgeAfterSeconds * 1s);
  expect(servers_with_private_bytes(stage) >= 2, "the story has values to purge");

  if (kTrouble == Trouble::kFaults) {
    stage.world.run_for(stage.world.dice.any_scale(1s, 10s));
    ServerProcess& home = stage.home();
    home.machine.pause();
    stage.until_failover();
    home.machine.resume();
    stage.replace_keeper();
  }
  for (int round = 0; kTrouble == Trouble::kLoad && stage.world.now() < end; ++round) {
    stage.put(client, fmt::format("item{}", round % 20), std::string(400, 'w'));
    stage.world.run_for(50ms);
  }
  if (stage.world.now() < end) stage.world.run_for(end - stage.world.now());
  expect(servers_with_private_bytes(stage) == 0, "deleted and overwritten values are gone");
}

void parity_of_deleted_values_is_wiped(Stage& stage) {
  stage.must_reach("free extent wiped");
  stage.edit([](Spec& spec) { spec.tuning.purge_after_s = kPurgeAfterSeconds; });
  ClientProcess& client = stage.client();
  for (int key = 0; key < 100; ++key) stage.put(client, fmt::format("player{}", key), private_value());
  stage.until_folded();
  for (int key = 0; key < 100; ++key) stage.remove(client, fmt::format("player{}", key));
  stage.world.run_for(kPurgeAfterSeconds * 1s);
  expect(stage.image().segments(stage.view().copies.front()).empty(), "no segment is left");
  expect_unused_memory_to_be_zero(stage);
  expect(servers_with_private_bytes(stage) == 0, "deleted values are gone");
}

}  // namespace

std::vector<Story> purge_stories() {
  const Stage::Cast cast{.slots = 512, .shards = 2};
  return {
      {"DeletedValuesLeaveEveryServer", deleted_values_leave_every_server<Trouble::kNone>, cast, {}},
      {"DeletedValuesLeaveEveryServerUnderLoad", deleted_values_leave_every_server<Trouble::kLoad>, cast, {}},
      {"DeletedValuesLeaveEveryServerThroughFaults",
       deleted_values_leave_every_server<Trouble::kFaults>,
       cast,
       {}},
      {"ParityOfDeletedValuesIsWiped", parity_of_deleted_values_is_wiped, cast, {}},
  };
}

}  // namespace tessera::sim
