#include "stories.h"

namespace tessera::sim {
namespace {

constexpr int kKeys = 200;
// The index starts as one page, and grows by several.
constexpr Stage::Cast kCast{.fold_age_ms = 10, .slots = 64};

std::string key(int number) { return "k" + std::to_string(number); }

void put_all(Stage& stage, const std::string& value) {
  ClientProcess& writer = stage.client();
  for (int k = 0; k < kKeys; ++k) stage.put(writer, key(k), value);
  writer.leave();
  stage.until_folded();
  stage.world.run_for(10s);  // For cleaning to come to rest.
}

// It remembers one key, so each is new to it whenever its turn comes.
ClientProcess& forgetful_client(Stage& stage, uint64_t index_copy_bytes) {
  return stage.open_client({.index_copy_bytes = index_copy_bytes, .remembered_keys = 1});
}

// Yields the round trips that it took.
uint64_t get_each(Stage& stage, ClientProcess& client, const std::string& value, int keys = kKeys) {
  const uint64_t before = client.stats().round_trips;
  for (int k = 0; k < keys; ++k) expect(stage.get(client, key(k)).value == value, "a get finds the last put");
  return client.stats().round_trips - before;
}

// Two keys in a bucket may share a fingerprint.
bool one_each(uint64_t round_trips) { return round_trips <= kKeys + 4; }

void a_new_key_takes_one_round_trip(Stage& stage) {
  put_all(stage, "old");
  ClientProcess& with = forgetful_client(stage, kMiB);
  ClientProcess& without = forgetful_client(stage, 0);
  get_each(stage, with, "old");
  expect(one_each(get_each(stage, with, "old")), "a get takes one round trip");
  get_each(stage, without, "old");
  expect(get_each(stage, without, "old") >= 2 * kKeys, "it takes two without the copy");
}

void every_record_moves_behind_a_copy_of_the_index(Stage& stage) {
  put_all(stage, "old");
  ClientProcess& reader = forgetful_client(stage, kMiB);
  get_each(stage, reader, "old");
  put_all(stage, "new");
  get_each(stage, reader, "new");
  expect(one_each(get_each(stage, reader, "new")), "the copy catches up");
  // The record's bytes are still where the copy says.
  stage.remove(stage.client(), key(0));
  expect(stage.get(reader, key(0)).status == TESSERA_ABSENT, "a deleted key is absent");
}

// Each key is put again just before the reader gets it, so no page that it reads is new enough.
void a_copy_of_the_index_never_catches_up(Stage& stage) {
  put_all(stage, "old");
  ClientProcess& reader = forgetful_client(stage, kMiB);
  ClientProcess& writer = stage.client();
  get_each(stage, reader, "old");
  for (int k = 0; k < kKeys; ++k) {
    stage.put(writer, key(k), "new");
    expect(stage.get(reader, key(k)).value == "new", "a get finds the last put");
  }
  put_all(stage, "last");
  get_each(stage, reader, "last");
  expect(get_each(stage, reader, "last") >= 2 * kKeys, "the copy has been given up for a while");
}

// Whatever it read of the index would show in the bytes that it has received.
void expect_extra_bytes(Stage& stage, uint64_t index_copy_bytes, uint64_t most, auto use) {
  std::array<uint64_t, 2> received{};
  for (const size_t with : {0, 1}) {
    ClientProcess& client = forgetful_client(stage, with * index_copy_bytes);
    use(client);
    received[with] = client.stats().bytes_received;
  }
  constexpr uint64_t kForLeases = 200;
  expect(received[1] <= received[0] + most + kForLeases,
         fmt::format("{} bytes are hardly more than {}", received[1], received[0]));
}

void no_index_is_copied_in_vain(Stage& stage) {
  put_all(stage, "old");
  expect_extra_bytes(stage, kMiB, 0, [&](ClientProcess& brief) { get_each(stage, brief, "old", 10); });
  expect_extra_bytes(stage, kMiB, 0, [&](ClientProcess& batching) {
    std::vector<Stage::Pending> gets;
    gets.reserve(kKeys);
    for (int k = 0; k < kKeys; ++k) gets.push_back(stage.start(batching, {.key = key(k)}));
    for (const Stage::Pending& get : gets) stage.finish(get);
  });
}

void an_index_is_too_large_to_copy(Stage& stage) {
  put_all(stage, "old");
  constexpr uint64_t kPageAndItsSegments = 600;
  expect_extra_bytes(stage, 200, kPageAndItsSegments,
                     [&](ClientProcess& client) { get_each(stage, client, "old"); });
}

}  // namespace

std::vector<Story> cold_stories() {
  return {
      {"ANewKeyTakesOneRoundTrip", a_new_key_takes_one_round_trip, kCast, {}},
      {"EveryRecordMovesBehindACopyOfTheIndex", every_record_moves_behind_a_copy_of_the_index, kCast, {}},
      {"ACopyOfTheIndexNeverCatchesUp", a_copy_of_the_index_never_catches_up, kCast, {}},
      {"NoIndexIsCopiedInVain", no_index_is_copied_in_vain, kCast, {}},
      {"AnIndexIsTooLargeToCopy", an_index_is_too_large_to_copy, {.fold_age_ms = 10, .slots = 8}, {}},
  };
}

}  // namespace tessera::sim
