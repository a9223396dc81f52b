#include "sim/stories.h"
#include "sim/watching.h"

namespace tessera::sim {
namespace {

Answer call(Stage& stage, ClientProcess& client, Request request) {
  return stage.finish(stage.start(client, std::move(request)));
}

// Ann's record is published, the answer is lost, and two further writes hide that.
template <bool kHasId>
void a_refused_delete_precedes_a_hidden_write(Stage& stage) {
  stage.must_reach(kHasId ? "doubt ended by its witness" : "doubt hidden by later writes");
  ClientProcess& ann = stage.client("ann");
  ClientProcess& bo = stage.client("bo");
  const auto erase = stage.start(ann, {.op = TESSERA_DELETE, .key = "pot"});
  const auto stake =
      stage.start(ann, {.op = TESSERA_INCREMENT, .key = "pot", .delta = 100, .id = kHasId ? "stake" : ""});
  stage.until_probe("logged");
  stage.hold(stage.home(), ann);
  stage.world.run_for(100ms);
  for (int bets = 0; bets < 2; ++bets) call(stage, bo, {.op = TESSERA_INCREMENT, .key = "pot", .delta = 1});
  stage.world.run_for(1500ms);
  stage.release(stage.home(), ann);
  expect(stage.finish(stake).status == (kHasId ? TESSERA_OK : TESSERA_UNKNOWN),
         "only a request id settles the stake");
  stage.finish(erase);
  expect(stage.get(bo, "pot").value == "102", "the delete does not run after the stake");
}

// The write ends as unknown and is never published. Its record is in the standby's log, for a failover to
// find.
void abandon(Stage& stage, ClientProcess& client, Request write) {
  write.timeout = 300ms;
  stage.hold(stage.standby(), client);
  expect(call(stage, client, std::move(write)).status == TESSERA_UNKNOWN,
         "the story's write ends as unknown");
  stage.world.run_for(1s);
  stage.release(stage.standby(), client);
}

void an_abandoned_insert_is_followed_by_a_delete(Stage& stage) {
  ClientProcess& ann = stage.client("ann");
  abandon(stage, ann, putting("match", "first"));
  stage.remove(ann, "match");
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("match", "");
}

void an_abandoned_delete_is_followed_by_a_refusal(Stage& stage) {
  stage.must_reach("abandoned record outbid");
  ClientProcess& bo = stage.client();
  const tessera_version version = stage.put(bo, "lock", "bo").version;
  ClientProcess& ann = stage.client("ann");
  abandon(stage, ann, {.op = TESSERA_DELETE, .key = "lock"});
  Request take = putting("lock", "ann");
  take.condition = TESSERA_IF_ABSENT;
  expect(call(stage, ann, take).status == TESSERA_CONFLICT, "the story's delete has not been applied");
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("lock", "bo");
  const Request renew{.op = TESSERA_PUT,
                      .key = "lock",
                      .value = "bo again",
                      .condition = TESSERA_IF_VERSION,
                      .version = version};
  expect(call(stage, bo, renew).status == TESSERA_OK, "a value that nobody has replaced keeps its version");
}

void a_replay_applies_a_lone_put(Stage& stage) {
  stage.must_reach("doubt ended: applied");
  stage.put(stage.client(), "match", "0");
  ClientProcess& ann = stage.client("ann");
  const auto put = stage.start(ann, putting("match", "1"));
  stage.until_probe("logged");
  stage.home().kill();
  const Answer answer = stage.finish(put);
  expect(answer.status == TESSERA_OK && answer.version.number == stage.get(ann, "match").version.number,
         "a put that nobody has replaced names its own value");
}

void an_overwritten_put_expires(Stage& stage) {
  stage.must_reach("put overwritten");
  ClientProcess& ann = stage.client("ann");
  ClientProcess& bo = stage.client();
  stage.put(bo, "session", "0");
  Request login = putting("session", "ann");
  login.expiry = TESSERA_EXPIRY_AT;
  login.expiry_ms = stage.operator_thread.wall_ms() + 3'600'000;
  const auto put = stage.start(ann, login);
  stage.until_probe("logged");
  stage.hold(ann, stage.home());
  stage.put(bo, "session", "bo");
  stage.release(ann, stage.home());
  expect(stage.finish(put).expires_at_ms == login.expiry_ms, "the answer has the put's own expiry");
}

// A replay applies Ann's put, and Bo reads and replaces it while she is paused. Returns her answer, and what
// he read.
std::pair<Answer, Answer> replace_a_replayed_put(Stage& stage, ClientProcess& ann) {
  ClientProcess& bo = stage.client("bo");
  Request login = putting("session", "ann");
  login.expiry = TESSERA_EXPIRY_AFTER;
  login.expiry_ms = 3'600'000;
  const auto put = stage.start(ann, login);
  stage.until_probe("logged");
  stage.home().kill();
  ann.machine.pause();
  stage.until_failover();
  const Answer read = stage.get(bo, "session");
  expect(read.value == "ann", "the story's put is applied by the replay");
  stage.put(bo, "session", "bo");
  // Her estimate of the cluster's time moves.
  stage.ledger.clocks_drift = true;
  ann.machine.set_clock_rate(1.04);
  stage.world.run_for(3s);
  ann.machine.resume();
  return {stage.finish(put), read};
}

void a_put_is_read_and_replaced(Stage& stage) {
  stage.must_reach("put overwritten");
  stage.put(stage.client(), "session", "0");
  // The checker compares the version and the expiry in her answer with those that he read.
  expect(replace_a_replayed_put(stage, stage.client("ann")).first.status == TESSERA_OK, "the put is applied");
}

void an_owners_put_is_read_and_replaced(Stage& stage) {
  const auto [answer, read] = replace_a_replayed_put(stage, stage.client("session"));
  expect(answer.version.number == read.version.number && answer.expires_at_ms == read.expires_at_ms,
         "the answer has the version and the expiry that were stored");
}

// Her append reaches the standby between the fence and the seal, and is folded before she looks again.
void a_put_meets_a_fence_and_is_read_and_replaced(Stage& stage) {
  stage.must_reach("record met the fence");
  ClientProcess& bo = stage.client("session");
  ClientProcess& ann = stage.client("ann");
  ServerProcess& standby = stage.standby();
  stage.hold(ann, standby);
  const auto put = stage.start(ann, putting("session", "ann"));
  stage.world.run_for(20ms);
  ann.machine.pause();
  stage.home().kill();
  stage.until_probe("fenced");
  stage.hold(stage.keeper(), standby);
  stage.release(ann, standby);
  stage.world.run_for(20ms);
  stage.release(stage.keeper(), standby);
  const Answer read = stage.get(bo, "session");
  expect(read.value == "ann", "the story's put is applied by the replay");
  stage.put(bo, "session", "bo");
  stage.until_folded();
  ann.machine.resume();
  const Answer answer = stage.finish(put);
  expect(answer.status == TESSERA_OK && answer.version.number == read.version.number,
         "the answer has the version that was read");
}

// Once the home has been replaced, Bo reads and replaces the put of Ann, who is paused.
void expect_the_version_that_was_read(Stage& stage, ClientProcess& ann, const Stage::Pending& put) {
  ClientProcess& bo = stage.client("bo");
  const Answer read = stage.get(bo, "session");
  expect(read.value == "ann", "the story's put is applied by the replay");
  stage.put(bo, "session", "bo");
  stage.world.run_for(300ms);
  ann.machine.resume();
  const Answer answer = stage.finish(put);
  expect(answer.status == TESSERA_OK && answer.version.number == read.version.number,
         "the answer has the version that was read");
}

// Her next record follows in the same chunk, and reaches no log.
void a_put_in_doubt_is_followed_by_a_lost_append(Stage& stage) {
  stage.put(stage.client(), "session", "0");
  ClientProcess& ann = stage.client("ann");
  ServerProcess& heir = stage.standby();
  const auto put = stage.start(ann, putting("session", "ann"));
  stage.until_probe("logged");
  stage.hold(ann, stage.home());
  stage.hold(ann, heir);
  const auto next = stage.start(ann, putting("ann", "again"));
  stage.world.run_for(20ms);
  stage.home().kill();
  stage.until_probe("replayed");
  ann.machine.pause();
  stage.release(ann, heir);
  expect_the_version_that_was_read(stage, ann, put);
  stage.finish(next);
}

// A move that waits for its turn has the log folded early.
void a_move_waits_behind_a_put_in_doubt(Stage& stage) {
  stage.put(stage.client(), "session", "0");
  ClientProcess& ann = stage.client("ann");
  const auto put = stage.start(ann, putting("session", "ann"));
  stage.until_probe("logged");
  stage.hold(ann, stage.home());
  stage.home().kill();
  ann.machine.pause();
  stage.until_failover();
  stage.edit([heir = stage.home().role.address](Spec& spec) {
    for (ServerSpec& server : spec.servers) server.draining = server.address == heir;
  });
  expect_the_version_that_was_read(stage, ann, put);
}

// Her record is folded away unpublished, so after the failover her number goes to Bo.
void a_puts_number_goes_to_a_rival(Stage& stage) {
  stage.put(stage.client(), "session", "0");
  ClientProcess& ann = stage.client("ann");
  const auto put = stage.start(ann, putting("session", "ann"));
  stage.until_probe("logged");
  stage.hold(ann, stage.home());
  ann.machine.pause();
  stage.until_folded();
  stage.home().kill();
  stage.until_failover();
  ClientProcess& bo = stage.client();
  stage.put(bo, "session", "bo");
  stage.put(bo, "session", "bo again");
  ann.machine.resume();
  stage.finish(put);
}

// Only the home takes Ann's record. A change of the view gives it to the standbys and is interrupted by the
// home's death, so the view says that the home was dropped uncut.
void a_dying_home_passes_on_a_put(Stage& stage, const std::function<void()>& begin_a_change) {
  ClientProcess& ann = stage.client("session", 30s);
  ServerProcess& home = stage.home();
  for (const ServerProcess& server : stage.servers) {
    if (&server != &home) stage.hold(ann, server);
  }
  const auto put = stage.start(ann, {.op = TESSERA_PUT, .key = "session", .value = "ann", .timeout = 30s});
  stage.world.run_for(20ms);
  ann.machine.pause();
  begin_a_change();
  stage.until_probe("log given");
  stage.replace_keeper();
  home.kill();
  home.start();
  stage.until_failover();
  ClientProcess& bo = stage.client();
  expect(stage.get(bo, "session").value == "ann", "the story's put is applied by the replay");
  stage.remove(bo, "session");
  for (const ServerProcess& server : stage.servers) stage.release(ann, server);
  stage.world.run_for(20ms);
  ann.machine.resume();
  stage.finish(put);
  stage.expect_value("session", "");
}

void a_home_passes_on_a_put_after_a_lapse(Stage& stage) {
  a_dying_home_passes_on_a_put(stage, [&] {
    stage.keeper().kill();
    stage.world.run_for(3s);
    stage.add_keeper();
  });
}

void a_home_passes_on_a_put_in_a_planned_move(Stage& stage) {
  stage.begin_to_drain_the_home();
  a_dying_home_passes_on_a_put(stage, [] {});
}

// Ann's append meets the fence on the standby, and never reaches the home. The second try does without that
// standby's log, and the third without the home's claims. So her number goes to Bo.
void a_put_meets_a_fence_whose_failover_starts_again(Stage& stage) {
  ClientProcess& bo = stage.client("session");
  add_a_watching_client(stage);
  ClientProcess& ann = stage.client("ann", 30s);
  ServerProcess& home = stage.home();
  ServerProcess& standby = stage.standby();
  stage.hold(ann, standby);
  const auto put = stage.start(ann, {.op = TESSERA_PUT, .key = "session", .value = "ann", .timeout = 30s});
  stage.await("she has claimed", [&] {
    return std::ranges::any_of(stage.image().slots(stage.view().copies.front()), &Slot::claims);
  });
  stage.hold(ann, home);
  stage.world.run_for(20ms);
  ann.machine.pause();
  stage.keeper().kill();
  stage.world.run_for(3s);
  stage.add_keeper();
  stage.until_probe("fenced");
  stage.hold(stage.keeper(), standby);
  stage.release(ann, standby);
  stage.until_probe("heir committed");
  home.kill();
  home.start();
  stage.release(stage.keeper(), standby);
  stage.until_failover();
  expect(stage.get(bo, "session").value != "ann", "the story's put is missed by the replay");
  stage.put(bo, "session", "bo");
  stage.put(bo, "session", "bo again");
  ann.machine.resume();
  stage.finish(put);
}

void an_abandoned_put_is_followed_by_a_get(Stage& stage) {
  ClientProcess& ann = stage.client("ann");
  stage.put(ann, "gold", "100");
  abandon(stage, ann, putting("gold", "40"));
  expect(stage.get(ann, "gold").value == "100", "the story's put has not been applied");
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("gold", "100");
}

}  // namespace

std::vector<Story> doubt_stories() {
  return {
      {"ARefusedDeletePrecedesAHiddenWrite",
       a_refused_delete_precedes_a_hidden_write<false>,
       {},
       {"replan_refusals"}},
      {"ARefusedDeletePrecedesAHiddenWriteWithAnId", a_refused_delete_precedes_a_hidden_write<true>, {}},
      {"AnAbandonedInsertIsFollowedByADelete",
       an_abandoned_insert_is_followed_by_a_delete,
       {},
       {"forget_abandoned"}},
      {"AnAbandonedDeleteIsFollowedByARefusal",
       an_abandoned_delete_is_followed_by_a_refusal,
       {},
       {"forget_abandoned"}},
      {"AReplayAppliesALonePut", a_replay_applies_a_lone_put, {}, {"ow_by_itself"}},
      {"AnOverwrittenPutExpires", an_overwritten_put_expires, {}},
      {"APutIsReadAndReplaced", a_put_is_read_and_replaced, {}, {"ow_new_expiry", "ow_no_version"}},
      {"APutMeetsAFenceAndIsReadAndReplaced",
       a_put_meets_a_fence_and_is_read_and_replaced,
       {.fold_age_ms = 10},
       {}},
      {"APutsNumberGoesToARival",
       a_puts_number_goes_to_a_rival,
       {.fold_age_ms = 10},
       {"folded_frame_counts"}},
      {"AHomePassesOnAPutAfterALapse", a_home_passes_on_a_put_after_a_lapse, {}, {"uncut_home_gave_nothing"}},
      {"AHomePassesOnAPutInAPlannedMove",
       a_home_passes_on_a_put_in_a_planned_move,
       {},
       {"uncut_home_gave_nothing"}},
      {"APutMeetsAFenceWhoseFailoverStartsAgain",
       a_put_meets_a_fence_whose_failover_starts_again,
       {},
       {"fence_vouches_for_every_try"}},
      {"APutInDoubtIsFollowedByALostAppend", a_put_in_doubt_is_followed_by_a_lost_append, {}},
      {"AMoveWaitsBehindAPutInDoubt", a_move_waits_behind_a_put_in_doubt, {}},
      {"AnOwnersPutIsReadAndReplaced", an_owners_put_is_read_and_replaced, {}},
      {"AnAbandonedPutIsFollowedByAGet",
       an_abandoned_put_is_followed_by_a_get,
       {},
       {"get_overtakes_unknown"}},
  };
}

}  // namespace tessera::sim
