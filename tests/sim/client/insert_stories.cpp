// Puts of new keys that stay in their batch.
#include "sim/audit.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

// In an index of one bucket, both keys would take the same slot.
std::string neighbour_of(const Stage& stage, const std::string& key) {
  const auto place = [&](const std::string& name) {
    return KeyHash(name, stage.view().geometry().hash_seed).tag() % kBucketSlots;
  };
  std::string neighbour;
  for (int number = 0; neighbour.empty() || place(neighbour) != place(key);)
    neighbour = fmt::format("neighbour{}", ++number);
  return neighbour;
}

// It has a chunk, and no key.
ClientProcess& loader(Stage& stage) {
  ClientProcess& client = stage.client("first");
  stage.remove(client, "first");
  return client;
}

// Returns once the put has chosen its slot, and before its claim reaches the home.
Stage::Pending choose_a_slot(Stage& stage, ClientProcess& client, Request put) {
  Stage::Pending pending = stage.start(client, std::move(put));
  stage.until_probe("batch claims empty slots");
  stage.hold(client, stage.home());
  return pending;
}

void a_load_stays_in_its_batches(Stage& stage) {
  ClientProcess& ann = loader(stage);
  int inserted = 0;
  const ProbeWatch watch(
      [&](std::string_view name) { inserted += name == "key inserted in a batch" ? 1 : 0; });
  for (int tick = 0; tick < 6; ++tick) {
    std::vector<Stage::Pending> puts;
    puts.reserve(4);
    for (int i = 0; i < 4; ++i) puts.push_back(stage.start(ann, putting(fmt::format("{}.{}", tick, i), "v")));
    for (const Stage::Pending& put : puts) expect(stage.finish(put).status == TESSERA_OK, "a put succeeds");
  }
  expect(inserted >= 20, fmt::format("only {} of 24 inserts needed no row", inserted));

  // By now it takes a key that it does not remember to be new.
  stage.client("sword");
  stage.put(ann, "sword", "ann");
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("5.3", "v");
  stage.expect_value("sword", "ann");
  stage.remove(stage.client(), "sword");
  stage.expect_value("sword", "");
}

// The slot that Bo takes was full when Ann chose hers.
void a_batch_inserts_a_key_that_has_come_since(Stage& stage) {
  ClientProcess& ann = loader(stage);
  const std::string neighbour = neighbour_of(stage, "sword");
  ClientProcess& bo = stage.client(neighbour);
  const auto put = choose_a_slot(stage, ann, putting("sword", "ann"));
  stage.remove(bo, neighbour);
  stage.put(bo, "sword", "bo");
  stage.must_reach("claimed insert left its batch");
  stage.release(ann, stage.home());
  expect(stage.finish(put).status == TESSERA_OK, "the put succeeds");
  stage.remove(bo, "sword");
  stage.expect_value("sword", "");
}

void a_batch_claims_a_slot_that_another_key_has_taken(Stage& stage) {
  ClientProcess& ann = loader(stage);
  const std::string neighbour = neighbour_of(stage, "sword");
  const auto put = choose_a_slot(stage, ann, putting("sword", "ann"));
  stage.put(stage.client(), neighbour, "bo");
  stage.release(ann, stage.home());
  expect(stage.finish(put).status == TESSERA_OK, "the put succeeds");
  audit_copies(stage);
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", "ann");
  stage.expect_value(neighbour, "bo");
}

void a_batched_insert_expires_behind_its_claim(Stage& stage) {
  ClientProcess& ann = loader(stage);
  Request hasty = putting("sword", "ann");
  hasty.timeout = 50ms;
  const auto put = choose_a_slot(stage, ann, hasty);
  expect(stage.finish(put).status == TESSERA_UNAVAILABLE, "the put is not applied");
  stage.release(ann, stage.home());
  stage.world.run_for(100ms);
  stage.expect_value("sword", "");
}

void the_home_dies_before_a_batchs_claim(Stage& stage) {
  const auto put = choose_a_slot(stage, loader(stage), putting("sword", "ann"));
  stage.home().kill();
  expect(stage.finish(put).status == TESSERA_OK, "the put succeeds");
  stage.expect_value("sword", "ann");
}

}  // namespace

std::vector<Story> insert_stories() {
  Stage::Cast one_bucket = kRoomForBatches;
  one_bucket.slots = 8;
  one_bucket.fold_age_ms = 60'000;
  return {
      {"ALoadStaysInItsBatches", a_load_stays_in_its_batches, kRoomForBatches},
      {"ABatchInsertsAKeyThatHasComeSince",
       a_batch_inserts_a_key_that_has_come_since,
       one_bucket,
       {"no_recheck"}},
      {"ABatchClaimsASlotThatAnotherKeyHasTaken",
       a_batch_claims_a_slot_that_another_key_has_taken,
       one_bucket,
       {"batch_assumes_its_claim"}},
      {"ABatchedInsertExpiresBehindItsClaim", a_batched_insert_expires_behind_its_claim, kRoomForBatches},
      {"TheHomeDiesBeforeABatchsClaim", the_home_dies_before_a_batchs_claim, kRoomForBatches},
  };
}

}  // namespace tessera::sim
