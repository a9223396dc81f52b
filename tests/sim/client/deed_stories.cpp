#include "sim/audit.h"
#include "sim/probes.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

// It treats every request as a batch, and has a chunk of the log.
ClientProcess& batcher(Stage& stage, const std::string& name) {
  ClientProcess& client = stage.open_client({.remembered_keys = 256, .most_lone_rows = 0});
  stage.put(client, name, "first");
  return client;
}

// An insert's deed rides on the client's next message.
void stock_sword(Stage& stage) {
  ClientProcess& smith = batcher(stage, "sword");
  stage.get(smith, "sword");
}

bool put_uses_deed(Stage& stage, ClientProcess& client, const std::string& key, const std::string& value) {
  bool used = false;
  const ProbeWatch watch([&](std::string_view name) { used = used || name == "deed used"; });
  stage.put(client, key, value);
  return used;
}

Stage::Pending stall_after_logging(Stage& stage, ClientProcess& client, const std::string& value) {
  Stage::Pending pending = stage.start(client, putting("sword", value));
  stage.until_probe("logged");
  stage.hold(client, stage.home());
  return pending;
}

void a_deed_passes_from_put_to_put(Stage& stage) {
  stock_sword(stage);
  ClientProcess& ann = batcher(stage, "ann");
  ClientProcess& bo = batcher(stage, "bo");
  expect(put_uses_deed(stage, ann, "sword", "ann"), "an insert leaves a deed");
  expect(put_uses_deed(stage, bo, "sword", "bo"), "a put leaves a deed");
  expect(put_uses_deed(stage, ann, "sword", "ann again"), "a remembered slot's deed is used");
  stage.finish(stage.start(bo, {.op = TESSERA_PUT, .key = "sword", .value = "sold", .id = "sale"}));
  expect(!put_uses_deed(stage, ann, "sword", "polished"), "a record with request ids is read first");
  stage.finish(stage.start(bo, {.op = TESSERA_PUT, .key = "sword", .value = "sold", .id = "sale"}));
  stage.expect_value("sword", "polished");
}

void a_deed_outlasts_failovers(Stage& stage) {
  stock_sword(stage);
  stage.until_folded();
  for (int death = 0; death < 2; ++death) {
    stage.home().kill();
    stage.until_failover();
    stage.world.run_for(15s);
  }
  expect(put_uses_deed(stage, batcher(stage, "ann"), "sword", "ann"), "the second heir has the deed");
}

void a_rehash_gives_deeds(Stage& stage) {
  ClientProcess& smith = stage.client("sword");
  stage.put_some(40);
  stage.await("the index has grown", [&] { return stage.view().rehashes > 0; });
  stage.world.run_for(10s);
  expect(put_uses_deed(stage, batcher(stage, "ann"), "sword", "ann"), "the number that was held is free");
  stage.put(smith, "sword", "smith");
}

void a_new_key_has_anothers_fingerprint(Stage& stage) {
  stock_sword(stage);
  const auto hash = [&](const std::string& key) { return KeyHash(key, stage.view().geometry().hash_seed); };
  std::string twin;
  for (int number = 0; twin.empty() || hash(twin).fingerprint() != hash("sword").fingerprint(); ++number)
    twin = fmt::format("twin{}", number);
  stage.put(batcher(stage, "ann"), twin, "twin");
  stage.expect_value("sword", "first");
}

void two_puts_want_one_deed(Stage& stage) {
  stock_sword(stage);
  ClientProcess& ann = batcher(stage, "ann");
  ClientProcess& bo = batcher(stage, "bo");
  stage.must_reach("deed used");
  const auto slow = stall_after_logging(stage, ann, "ann");
  stage.put(bo, "sword", "bo");
  audit_copies(stage);
  stage.release(ann, stage.home());
  expect(stage.finish(slow).status == TESSERA_OK, "the slow put is applied");
}

void a_writer_returns_to_the_deed_that_it_left(Stage& stage) {
  ClientProcess& ann = batcher(stage, "sword");
  ClientProcess& bo = batcher(stage, "bo");
  stage.put(ann, "sword", "second");
  const auto slow = stall_after_logging(stage, bo, "bo");
  stage.put(ann, "sword", "third");
  audit_copies(stage);
  stage.release(bo, stage.home());
  expect(stage.finish(slow).status == TESSERA_OK, "the slow put is applied");
}

void a_record_is_abandoned_under_a_deed(Stage& stage) {
  stock_sword(stage);
  ClientProcess& ann = batcher(stage, "ann");
  const auto put = stage.start(ann, {.op = TESSERA_PUT, .key = "sword", .value = "ann", .timeout = 300ms});
  stage.until_probe("deed used");
  stage.hold(stage.standby(), ann);
  expect(stage.finish(put).status == TESSERA_UNKNOWN, "the story's put is abandoned");
  stage.world.run_for(1200ms);
  stage.put(batcher(stage, "bo"), "sword", "bo");
  audit_copies(stage);
}

// All keys share one latch here.
void a_writer_dies_with_a_latch(Stage& stage) {
  stock_sword(stage);
  ClientProcess& ann = batcher(stage, "ann");
  stage.start(ann, putting("sword", "ann"));
  stage.until_probe("deed used");
  stage.hold(stage.standby(), ann);
  stage.world.run_for(20ms);
  ann.kill();
  stage.world.run_for(12s);
  stage.must_reach("stale latch freed");
  stage.put(batcher(stage, "bo"), "bo", "second");
  stage.world.run_for(1s);
  ClientProcess& cy = batcher(stage, "cy");
  stage.put(cy, "sword", "cy");
  audit_copies(stage);
  expect(put_uses_deed(stage, cy, "sword", "cy again"), "the latch serves again");
}

// The index has one part. Nobody calls the keeper about any latch but the first.
void one_call_frees_every_stale_latch(Stage& stage) {
  const auto key = [](int number) { return fmt::format("sword{}", number); };
  constexpr int kSwords = 8;
  for (int i = 0; i < kSwords; ++i) stage.get(batcher(stage, key(i)), key(i));
  ClientProcess& ann = batcher(stage, "ann");
  for (int i = 0; i < kSwords; ++i) stage.start(ann, putting(key(i), "ann"));
  stage.until_probe("deed used");
  stage.hold(stage.standby(), ann);
  stage.world.run_for(20ms);
  ann.kill();
  stage.world.run_for(12s);
  stage.must_reach("stale latch freed");
  ClientProcess& bo = batcher(stage, "bo");
  stage.put(bo, key(0), "bo");
  stage.world.run_for(1s);
  bool met_a_latch = false;
  const ProbeWatch watch([&](std::string_view name) { met_a_latch |= name == "stale latch freed"; });
  for (int i = 1; i < kSwords; ++i) {
    stage.put(bo, key(i), "bo");
    expect(put_uses_deed(stage, bo, key(i), "bo again"), "the latch of " + key(i) + " serves again");
  }
  stage.world.run_for(1s);
  expect(!met_a_latch, "no latch was left for another call");
}

void a_replay_frees_the_number_of_a_deed(Stage& stage) {
  stock_sword(stage);
  stage.until_folded();
  ClientProcess& ann = batcher(stage, "ann");
  ServerProcess& heir = stage.standby();
  const auto slow = stage.start(ann, putting("sword", "ann"));
  stage.until_probe("deed used");
  stage.hold(ann, heir);
  stage.hold(heir, ann);
  stage.home().kill();
  stage.until_failover();
  const Answer rival = stage.put(batcher(stage, "bo"), "sword", "bo");
  stage.put(stage.client(), "sword", "cy");
  stage.world.run_for(1500ms);
  stage.release(ann, heir);
  stage.release(heir, ann);
  expect(stage.finish(slow).version.number != rival.version.number,
         "two puts do not answer with one version");
}

}  // namespace

std::vector<Story> deed_stories() {
  return {
      {"ADeedPassesFromPutToPut", a_deed_passes_from_put_to_put, {}, {}},
      {"ADeedOutlastsFailovers", a_deed_outlasts_failovers, {.fold_age_ms = 10}, {}},
      {"ARehashGivesDeeds", a_rehash_gives_deeds, {.fold_age_ms = 10, .slots = 16}, {}},
      {"ANewKeyHasAnothersFingerprint", a_new_key_has_anothers_fingerprint, {.slots = 8}, {"any_deed"}},
      {"TwoPutsWantOneDeed", two_puts_want_one_deed, {}, {"deed_without_latch"}},
      {"AWriterReturnsToTheDeedThatItLeft", a_writer_returns_to_the_deed_that_it_left, {}, {"deed_and_held"}},
      {"ARecordIsAbandonedUnderADeed", a_record_is_abandoned_under_a_deed, {}, {"deed_after_success"}},
      {"AWriterDiesWithALatch",
       a_writer_dies_with_a_latch,
       {.fold_age_ms = 60'000, .slots = 8},
       {"free_latch_keeps_deeds"}},
      {"OneCallFreesEveryStaleLatch",
       one_call_frees_every_stale_latch,
       {.slots = 256, .log_bytes = 32 * kKiB, .log_unit_bytes = 2 * kKiB, .extent_bytes = 16 * kKiB},
       {}},
      {"AReplayFreesTheNumberOfADeed",
       a_replay_frees_the_number_of_a_deed,
       {.fold_age_ms = 10},
       {"held_number_is_sole"}},
  };
}

}  // namespace tessera::sim
