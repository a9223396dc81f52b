#include "sim/stories.h"

namespace tessera::sim {
namespace {

// As a gateway does, so that it keeps the servers in view.
void keep_reading(Stage& stage, ClientProcess& reader, Duration duration) {
  for (const Duration end = stage.world.now() + duration; stage.world.now() < end;
       stage.world.run_for(200ms)) {
    const Duration start = stage.world.now();
    expect(stage.get(reader, "item0").status == TESSERA_OK && stage.get(reader, "key").status == TESSERA_OK &&
               stage.get(reader, "nothing").status == TESSERA_ABSENT,
           "gets are answered");
    expect(stage.world.now() - start < 100ms, "gets do not wait for a keeper");
  }
}

// Returns in the turn in which the keeper has sent the fence to etcd or the servers.
void bring_about_a_pause(Stage& stage, ClientProcess& client, bool rehash) {
  if (!rehash) stage.begin_to_drain_the_home();
  stage.put(client, "key", "in the log");
  if (rehash) {
    ClientProcess& writer = stage.client();
    for (int key = 0; key < 100; ++key) stage.start(writer, putting(fmt::format("new{}", key), "value"));
  }
  stage.until_probe("planned pause begins");
}

template <bool kRehash>
void the_last_keeper_crashes_in_a_pause(Stage& stage) {
  stage.put_some();
  ClientProcess& reader = stage.client();
  bring_about_a_pause(stage, reader, kRehash);
  const auto step = stage.world.dice.below(4);
  if (step > 0) stage.until_probe("fenced");
  if (step > 1) stage.until_probe(kRehash ? "index rehashed" : "replayed");
  if (step == 1 || step == 2) stage.must_reach("read in a pause");
  if (step == 0 || step == 3) {
    // The fence, or the end of the pause, reaches only some of the servers.
    stage.until_probe("view published");
    for (const ServerProcess& server : stage.servers) {
      if (stage.world.dice.one_in(2)) stage.hold(stage.keeper(), server);
    }
    stage.world.run_for(5ms);
  }
  stage.keeper().lose_power();
  keep_reading(stage, reader, 6s);
  stage.add_keeper();
  stage.await_whole();
}

void two_keepers_crash_in_one_pause(Stage& stage) {
  stage.put_some();
  ClientProcess& reader = stage.client();
  bring_about_a_pause(stage, reader, false);
  stage.until_probe("heir committed");
  stage.replace_keeper();
  stage.until_probe("replayed");
  stage.keeper().kill();
  stage.must_reach("read in a pause");
  keep_reading(stage, reader, 4s);
  stage.add_keeper();
}

// Returns once the heir has heard that the move has ended, which the old home has not.
void end_the_move_behind_the_old_home(Stage& stage, const ServerProcess& home) {
  stage.keeper().machine.resume();
  stage.until_probe("view published");
  for (const ServerProcess& server : stage.servers) {
    if (&server == &home || &server != &stage.home()) stage.hold(stage.keeper(), server);
  }
}

void the_old_home_misses_the_end_of_a_pause(Stage& stage) {
  ClientProcess& reader = stage.client();
  ClientProcess& writer = stage.client();
  const ServerProcess& home = stage.home();
  bring_about_a_pause(stage, writer, false);
  stage.until_probe("replayed");
  stage.keeper().machine.pause();
  stage.get(reader, "key");
  stage.get(writer, "key");
  end_the_move_behind_the_old_home(stage, home);
  stage.world.run_for(1ms);
  stage.get(writer, "key");
  stage.put(writer, "key", "after");
  expect(stage.get(reader, "key").value == "after", "no get goes by the old home alone");
  stage.replace_keeper();
}

// The heir's replay has applied a write that the old home never published.
void the_heir_misses_the_end_of_a_pause(Stage& stage) {
  ClientProcess& early = stage.client();
  ClientProcess& late = stage.client();
  ClientProcess& writer = stage.client();
  stage.begin_to_drain_the_home();
  stage.put(writer, "key", "published");
  stage.start(writer, putting("key", "logged"));
  stage.until_probe("logged");
  stage.hold(writer, stage.home());
  const std::vector<ServerProcess*> bystanders = stage.bystanders();
  const ServerProcess& home = stage.home();
  stage.until_probe("replayed");
  stage.keeper().machine.pause();
  stage.get(late, "key");
  stage.keeper().machine.resume();
  stage.until_probe("view published");
  for (ServerProcess& server : stage.servers) {
    if (std::ranges::count(bystanders, &server) == 0) stage.hold(stage.keeper(), server);
  }
  for (const ServerProcess* server : bystanders) stage.hold(late, *server);
  stage.await("another server has the view", [&] {
    return load<EpochWord>(&bystanders.front()->region()[Directory::signs(ShardId{0})]).paused == 0;
  });
  stage.keeper().lose_power();
  for (int tries = 0; tries < 8; ++tries) {
    ClientProcess& reader = tries == 0 ? early : stage.client();
    stage.finish(stage.start(reader, {.key = "key", .timeout = 20ms}));
    stage.finish(stage.start(late, {.key = "key", .timeout = 20ms}));
  }
  stage.release(writer, home);
  stage.add_keeper();
}

// The client reports the expiry after the keeper has given the horizon to the new standby, and without
// knowing of that standby.
void a_key_expires_in_a_pause(Stage& stage) {
  ClientProcess& reader = stage.client();
  Request put = putting("lock", "held");
  put.expiry = TESSERA_EXPIRY_AFTER;
  put.expiry_ms = 1;
  stage.finish(stage.start(reader, put));
  stage.edit([&](Spec& spec) {
    std::ranges::find(spec.servers, stage.home().role.address, &ServerSpec::address)->draining = true;
    spec.tuning.fold_paused = 1;
  });
  stage.until_probe("horizon carried");
  stage.etcd.machine().pause();
  stage.keeper().machine.pause();
  expect(stage.get(reader, "lock").status == TESSERA_ABSENT, "the key has expired");
  const auto horizon_on = [](ServerProcess& server) {
    return load<uint64_t>(&server.region()[kExpiryHorizonAt]);
  };
  const uint64_t horizon = horizon_on(stage.home());
  stage.etcd.machine().resume();
  stage.keeper().machine.resume();
  stage.await("a standby is added",
              [&] { return stage.view().copies.size() > 2 && stage.view().copies.back().complete; });
  expect(horizon != 0 && horizon_on(stage.standby(1)) >= horizon, "a complete standby has the horizon");
}

}  // namespace

std::vector<Story> pause_stories() {
  return {
      {"TheLastKeeperCrashesInAMove", the_last_keeper_crashes_in_a_pause<false>, {}, {}},
      {"TheLastKeeperCrashesInARehash", the_last_keeper_crashes_in_a_pause<true>, {}, {}},
      {"TwoKeepersCrashInOnePause", two_keepers_crash_in_one_pause, {}, {}},
      {"TheOldHomeMissesTheEndOfAPause",
       the_old_home_misses_the_end_of_a_pause,
       {.lease_ms = 300},
       {"lease_in_a_pause", "pause_outlasts_its_end"}},
      {"TheOldHomeMissesTheEndOfAPauseUnderAShortLease", the_old_home_misses_the_end_of_a_pause, {}, {}},
      {"TheHeirMissesTheEndOfAPause", the_heir_misses_the_end_of_a_pause, {}, {"serve_before_the_home"}},
      {"AKeyExpiresInAPause", a_key_expires_in_a_pause, {}, {"horizon_carried_once"}},
  };
}

}  // namespace tessera::sim
