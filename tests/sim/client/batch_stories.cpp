#include "sim/audit.h"
#include "sim/stories.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

Request putting_if(std::string key, std::string value, tessera_version version) {
  Request put = putting(std::move(key), std::move(value));
  put.condition = TESSERA_IF_VERSION;
  put.version = version;
  return put;
}

Answer call(Stage& stage, ClientProcess& client, Request request) {
  return stage.finish(stage.start(client, std::move(request)));
}

KeyHash hash_of(const Stage& stage, const std::string& key) {
  return {key, stage.view().geometry().hash_seed};
}

// A key that only its record tells from that one.
std::string twin_of(const Stage& stage, const std::string& key) {
  const auto looks = [&](const std::string& name) { return hash_of(stage, name).fingerprint(); };
  std::string twin;
  for (int number = 0; twin.empty() || looks(twin) != looks(key);) twin = fmt::format("twin{}", ++number);
  return twin;
}

// An insert's deed rides on the client's next message.
void stock(Stage& stage, const std::string& key) { stage.get(stage.client(key), key); }

// Runs a tick, and returns whether all of it ended in its batches.
bool stays_in_batches(Stage& stage, ClientProcess& client, const std::vector<Request>& tick) {
  bool left = false;
  const ProbeWatch watch([&](std::string_view name) { left = left || name.ends_with("left its batch"); });
  std::vector<Stage::Pending> pending;
  pending.reserve(tick.size());
  for (const Request& request : tick) pending.push_back(stage.start(client, request));
  for (const Stage::Pending& each : pending)
    expect(stage.finish(each).status == TESSERA_OK, "a tick succeeds");
  return !left;
}

// ---- Gets ----

void a_batch_meets_an_expired_key(Stage& stage) {
  Request login = putting("session", "ann");
  login.expiry = TESSERA_EXPIRY_AFTER;
  login.expiry_ms = 5000;
  ClientProcess& ann = stage.client();
  call(stage, ann, login);
  expect(stays_in_batches(stage, ann, {{.key = "session"}}), "a value that lives is answered in its batch");
  stage.world.run_for(10s);
  stage.put(ann, "ann", "back");
  expect(stage.get(ann, "session").status == TESSERA_ABSENT, "the session has ended");
}

void a_batch_meets_anothers_record(Stage& stage) {
  stock(stage, "sword");
  stage.expect_value(twin_of(stage, "sword"), "");
}

void a_batch_meets_an_intent(Stage& stage) {
  Trader reader(stage, {.most_lone_rows = 0});
  const Steps steps = reader.prepare();
  Trader(stage).commit_and_die(steps);
  expect(reader.get("other") == "new", "a committed intent is seen");
}

void a_batch_of_gets_outlasts_its_deadline(Stage& stage) {
  stage.must_reach("batch of gets reached its deadline");
  ClientProcess& ann = stage.client("sword");
  stage.hold(stage.home(), ann);
  const auto first = stage.start(ann, {.key = "sword", .timeout = 100ms});
  const auto twin = stage.start(ann, {.key = "sword", .timeout = 100ms});
  const Duration start = stage.world.now();
  expect(stage.finish(first).status == TESSERA_UNAVAILABLE &&
             stage.finish(twin).status == TESSERA_UNAVAILABLE && stage.world.now() - start < 200ms,
         "both gets end at their deadline");
  stage.release(stage.home(), ann);
  expect(stage.get(ann, "sword").status == TESSERA_OK, "the late reply is dropped");
}

// ---- Puts ----

void a_games_writes_stay_in_their_batches(Stage& stage) {
  for (const char* key : {"sword", "session", "save"}) stock(stage, key);
  ClientProcess& ann = stage.client("ann");
  Request login = putting("session", "ann");
  login.expiry = TESSERA_EXPIRY_AFTER;
  login.expiry_ms = 3'600'000;
  for (const char* probe : {"slot claimed in a batch", "held number used in a batch"})
    stage.must_reach(probe);
  for (int tick = 0; tick < 5; ++tick) {
    const std::string value = fmt::format("tick {}", tick);
    const Request save = putting_if("save", value, stage.get(ann, "save").version);
    expect(stays_in_batches(stage, ann, {putting("sword", "dull"), putting("sword", value), login, save}),
           "puts with an expiry or a version need no row");
    expect(stays_in_batches(stage, ann, {{.key = "sword"}, {.key = "session"}, {.key = "save"}}),
           "nor do their gets");
  }
  stage.expect_value("sword", "tick 4");
}

void a_batchs_claim_is_stale(Stage& stage) {
  stock(stage, "sword");
  ClientProcess& ann = stage.client("ann");
  const tessera_version unsold = stage.get(ann, "sword").version;
  call(stage, stage.client("bo"), putting_if("sword", "bo", unsold));
  expect(call(stage, ann, putting_if("sword", "ann", unsold)).status == TESSERA_CONFLICT, "it is sold once");
  audit_copies(stage);
}

// Ann is frozen with a save under way, and Bo takes her match over.
void a_match_is_saved_by_its_version(Stage& stage) {
  ClientProcess& ann = stage.client("match");
  tessera_version saved = stage.get(ann, "match").version;
  for (const char* state : {"1", "2"}) saved = call(stage, ann, putting_if("match", state, saved)).version;
  stage.must_reach("held number used in a batch");
  const auto late = stage.start(ann, putting_if("match", "3", saved));
  stage.until_probe("logged");
  stage.hold(ann, stage.home());
  ClientProcess& bo = stage.client("bo");
  const Answer state = stage.get(bo, "match");
  expect(call(stage, bo, putting_if("match", state.value, state.version)).status == TESSERA_OK,
         "Bo takes over");
  stage.release(ann, stage.home());
  expect(stage.finish(late).status == TESSERA_CONFLICT, "the old owner is shut out");
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("match", "2");
}

// Bo has logged under the number that he holds, and Ann holds the one after an older version.
void a_held_number_is_out_of_date(Stage& stage) {
  stock(stage, "shield");
  ClientProcess& ann = stage.client("ann");
  for (const char* value : {"1", "2", "3", "4"}) stage.put(ann, "sword", value);
  ClientProcess& bo = stage.client("bo");
  for (const char* value : {"5", "6", "7", "8"}) stage.put(bo, "sword", value);
  const auto slow = stage.start(bo, putting("sword", "bo"));
  stage.until_probe("logged");
  stage.hold(bo, stage.home());
  // The other put gives the batch a first round.
  const auto other = stage.start(ann, putting("shield", "ann"));
  stage.put(ann, "sword", "ann");
  audit_copies(stage);
  stage.release(bo, stage.home());
  stage.finish(slow);
  stage.finish(other);
}

// The batch waits for the standby, and meanwhile a later write of the key runs out of time.
void a_write_expires_behind_a_batch(Stage& stage) {
  stock(stage, "sword");
  ClientProcess& ann = stage.client("ann");
  const auto put = stage.start(ann, putting("sword", "ann"));
  stage.until_probe("deed used");
  stage.hold(stage.standby(), ann);
  const Duration start = stage.world.now();
  expect(call(stage, ann, {.op = TESSERA_DELETE, .key = "sword", .timeout = 50ms}).status ==
                 TESSERA_UNAVAILABLE &&
             stage.world.now() - start < 100ms,
         "the delete ends at its deadline");
  stage.release(stage.standby(), ann);
  expect(stage.finish(put).status == TESSERA_OK, "the put goes on");
  stage.expect_value("sword", "ann");
}

// Her record is in the standby's log, for a failover to find.
ClientProcess& abandon_a_put(Stage& stage) {
  stock(stage, "sword");
  ClientProcess& ann = stage.client("ann");
  const auto put = stage.start(ann, {.op = TESSERA_PUT, .key = "sword", .value = "ann", .timeout = 300ms});
  stage.until_probe("deed used");
  stage.hold(stage.standby(), ann);
  expect(stage.finish(put).status == TESSERA_UNKNOWN, "the story's put is abandoned");
  stage.world.run_for(1200ms);
  stage.release(stage.standby(), ann);
  stage.put(ann, "ann", "back");
  stage.must_reach("abandoned record outbid");
  return ann;
}

void a_batched_put_follows_an_abandoned_one(Stage& stage) {
  stage.put(abandon_a_put(stage), "sword", "ann again");
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", "ann again");
}

void a_batched_get_follows_an_abandoned_put(Stage& stage) {
  const std::string value = stage.get(abandon_a_put(stage), "sword").value;
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", value);
}

// ---- Puts that wait ----

// Ann has the latch, and her publish is held up.
Stage::Pending stall_with_the_latch(Stage& stage, ClientProcess& ann) {
  Stage::Pending pending = stage.start(ann, putting("sword", "ann"));
  stage.until_probe("logged");
  stage.hold(ann, stage.home());
  return pending;
}

// Returns once Bo has seen the slot, and before his next look reaches the home.
Stage::Pending begin_to_wait(Stage& stage, ClientProcess& bo, const ServerProcess& home) {
  Stage::Pending pending = stage.start(bo, putting("sword", "bo"));
  stage.until_probe("put waited in its batch");
  stage.hold(bo, home);
  return pending;
}

void a_put_waits_for_its_rival(Stage& stage) {
  stock(stage, "sword");
  ClientProcess& ann = stage.client("ann");
  ClientProcess& bo = stage.client("bo");
  const auto rival = stall_with_the_latch(stage, ann);
  const auto waiter = begin_to_wait(stage, bo, stage.home());
  stage.must_reach("waiting put overwritten");
  stage.release(ann, stage.home());
  expect(stage.finish(rival).version.number != 0, "the waiter spoils no publish");
  stage.release(bo, stage.home());
  const Answer answer = stage.finish(waiter);
  expect(answer.status == TESSERA_OK && answer.version.number == 0, "nobody can have seen the waiter");
  stage.expect_value("sword", "ann");
}

// Bo's rounds are slow, and his looks ride on those of his gets.
void a_busy_waiter_outlasts_a_stalled_rival(Stage& stage) {
  stock(stage, "sword");
  ClientProcess& ann = stage.client("ann");
  ClientProcess& bo = stage.client("bo");
  const auto rival = stall_with_the_latch(stage, ann);
  const auto waiter = stage.start(bo, putting("sword", "bo"));
  stage.hold(bo, stage.home());
  stage.world.run_for(5ms);
  stage.release(bo, stage.home());
  stage.until_probe("put waited in its batch");
  for (const Duration end = stage.world.now() + 60ms; stage.world.now() < end; stage.world.run_for(2ms))
    stage.start(bo, {.key = "bo"});
  stage.release(ann, stage.home());
  expect(stage.finish(rival).version.number != 0 && stage.finish(waiter).version.number == 0,
         "the waiter spoils no publish");
}

// Bo's first round is slow, so he would wait for as long as Ann's latch is fresh. His deadline comes sooner.
void a_waiter_gives_up_before_its_deadline(Stage& stage) {
  stock(stage, "sword");
  ClientProcess& ann = stage.client("ann");
  ClientProcess& bo = stage.client("bo");
  stall_with_the_latch(stage, ann);
  const auto waiter = stage.start(bo, {.op = TESSERA_PUT, .key = "sword", .value = "bo", .timeout = 160ms});
  stage.hold(bo, stage.home());
  stage.world.run_for(7ms);
  stage.release(bo, stage.home());
  stage.until_probe("put waited in its batch");
  expect(stage.finish(waiter).status == TESSERA_OK, "a stalled rival fails no put");
  stage.expect_value("sword", "bo");
  ann.kill();
}

void a_waiters_rival_never_publishes(Stage& stage) {
  stock(stage, "sword");
  ClientProcess& ann = stage.client("ann");
  ClientProcess& bo = stage.client("bo");
  stall_with_the_latch(stage, ann);
  stage.put(bo, "sword", "bo");
  stage.expect_value("sword", "bo");
  ann.kill();
}

// Ann and Bo both insert the key, and take its twin's slot for its own.
void a_waiter_watches_anothers_slot(Stage& stage) {
  const std::string twin = twin_of(stage, "sword");
  ClientProcess& cy = stage.client(twin);
  ClientProcess& ann = stage.client("ann");
  ClientProcess& bo = stage.client("bo");
  stage.world.run_for(5ms);
  stage.hold(stage.home(), ann);
  stage.start(ann, putting("sword", "ann"));
  stage.world.run_for(5ms);
  const auto waiter = begin_to_wait(stage, bo, stage.home());
  ann.kill();
  stage.put(cy, twin, "cy");
  stage.release(bo, stage.home());
  stage.finish(waiter);
  stage.expect_value("sword", "bo");
}

// Ann's publish reaches the old home long after the replay has applied it, and Cy has replaced it.
void a_waiter_watches_a_replaced_home(Stage& stage) {
  stock(stage, "sword");
  ClientProcess& ann = stage.client("ann");
  ClientProcess& bo = stage.client("bo");
  ServerProcess& old_home = stage.home();
  const auto rival = stall_with_the_latch(stage, ann);
  stage.hold(stage.keeper(), old_home);
  for (ServerProcess& server : stage.servers) {
    if (&server == &old_home) continue;
    stage.hold(server, ann);
    stage.hold(server, bo);
  }
  stage.until_failover();
  ClientProcess& cy = stage.client();
  stage.put(cy, "sword", "cy");
  const auto waiter = begin_to_wait(stage, bo, old_home);
  stage.release(ann, old_home);
  stage.finish(rival);
  stage.release(bo, old_home);
  stage.world.run_for(50ms);
  for (ServerProcess& server : stage.servers) {
    if (&server == &old_home) continue;
    stage.release(server, ann);
    stage.release(server, bo);
  }
  stage.finish(waiter);
  stage.get(cy, "sword");
  stage.release(stage.keeper(), old_home);
}

// Another file's story, played by clients that batch every request.
Story in_batches(const std::vector<Story>& stories, const std::string& name,
                 std::vector<std::string_view> catches = {}) {
  Story story = *std::ranges::find(stories, name, &Story::name);
  story.name += "InABatch";
  story.cast.batches = true;
  story.catches = std::move(catches);
  return story;
}

}  // namespace

std::vector<Story> batch_stories() {
  constexpr Stage::Cast kCast{.fold_age_ms = 60'000, .batches = true};
  constexpr Stage::Cast kOneBucket{.fold_age_ms = 60'000, .slots = 8, .batches = true};
  Stage::Cast no_lease = kRoomForBatches;
  no_lease.lease_ms = 0;
  // It ends while a latch still counts as fresh.
  constexpr Stage::Cast kQuickFailover{.lease_ms = 5, .batches = true};
  return {
      {"ABatchMeetsAnExpiredKey", a_batch_meets_an_expired_key, kCast, {"batch_ignores_expiry"}},
      {"ABatchMeetsAnothersRecord", a_batch_meets_anothers_record, kOneBucket, {"batch_ignores_key"}},
      {"ABatchMeetsAnIntent", a_batch_meets_an_intent, kCast, {"batch_ignores_guards"}},
      {"ABatchOfGetsOutlastsItsDeadline", a_batch_of_gets_outlasts_its_deadline, kCast},
      {"AGamesWritesStayInTheirBatches", a_games_writes_stay_in_their_batches, kRoomForBatches},
      {"AGamesWritesStayInTheirBatchesWithNoLease", a_games_writes_stay_in_their_batches, no_lease},
      {"ABatchsClaimIsStale", a_batchs_claim_is_stale, kCast, {"batch_assumes_its_claim"}},
      {"AMatchIsSavedByItsVersion", a_match_is_saved_by_its_version, kCast},
      {"AHeldNumberIsOutOfDate", a_held_number_is_out_of_date, kCast, {"held_for_any_version"}},
      {"AWriteExpiresBehindABatch", a_write_expires_behind_a_batch, kCast},
      {"ABatchedPutFollowsAnAbandonedOne", a_batched_put_follows_an_abandoned_one, kCast},
      {"ABatchedGetFollowsAnAbandonedPut",
       a_batched_get_follows_an_abandoned_put,
       kCast,
       {"batch_overtakes_unknown"}},
      {"APutWaitsForItsRival", a_put_waits_for_its_rival, kCast},
      {"ABusyWaiterOutlastsAStalledRival",
       a_busy_waiter_outlasts_a_stalled_rival,
       kCast,
       {"waiter_only_counts_looks"}},
      {"AWaiterGivesUpBeforeItsDeadline",
       a_waiter_gives_up_before_its_deadline,
       kCast,
       {"waiter_ignores_deadline"}},
      {"AWaitersRivalNeverPublishes", a_waiters_rival_never_publishes, kCast, {"ow_by_the_first_sight"}},
      {"AWaiterWatchesAnothersSlot", a_waiter_watches_anothers_slot, kOneBucket, {"waiter_takes_any_key"}},
      {"AWaiterWatchesAReplacedHome",
       a_waiter_watches_a_replaced_home,
       kQuickFailover,
       {"waiter_trusts_its_home"}},
      in_batches(identity_stories(), "AReaderStaysWithAHomeThatTheKeeperHasLost", {"batch_unconfirmed"}),
  };
}

}  // namespace tessera::sim
