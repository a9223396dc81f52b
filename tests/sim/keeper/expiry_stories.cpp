#include "remote/expiry_horizon.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

Request expiring(std::string key, Duration life, size_t value_bytes = 100) {
  Request request = putting(std::move(key), std::string(value_bytes, 'v'));
  request.expiry = TESSERA_EXPIRY_AFTER;
  request.expiry_ms = life / 1ms;
  return request;
}

Answer call(Stage& stage, ClientProcess& client, Request request) {
  return stage.finish(stage.start(client, std::move(request)));
}

Report report(Stage& stage) {
  stage.world.run_for(1s);
  return stage.run(stage.inspect()).total;
}

// The keeper asks for the time only once it has met an expired key.
void put_expiring_keys(Stage& stage, ClientProcess& client, int first, int count) {
  for (int number = first; number < first + count; ++number) {
    expect(call(stage, client, expiring(fmt::format("match{}", number), 50ms)).status == TESSERA_OK,
           "the put is taken");
    stage.world.run_for(100ms);
  }
}

void keys_that_expire_in_the_log_reach_no_stripe(Stage& stage) {
  ClientProcess& client = stage.client();
  put_expiring_keys(stage, client, 0, 50);
  const Report before = stage.run(stage.inspect()).total;
  put_expiring_keys(stage, client, 50, 50);
  expect(stage.run(stage.inspect()).total.folded_bytes == before.folded_bytes, "no expired key is folded");
  stage.world.run_for(10s);
  const Report after = report(stage);
  expect(after.keys == 0 && after.expired_keys == 100, "every key has been deleted");
  expect(after.logged_writes == 100, "no tombstone had to be folded");
}

void a_request_id_outlives_its_expired_key(Stage& stage) {
  ClientProcess& client = stage.client();
  Request purchase = expiring("boost", 2s, 400);
  purchase.id = "order";
  call(stage, client, purchase);
  stage.world.run_for(10s);
  expect(report(stage).live_bytes < 400, "the value has been freed");
  expect(call(stage, stage.client(), purchase).repeated, "the request id is remembered");
  stage.expect_value("boost", "");
}

// A transaction whose clock is behind has nothing else from which to learn that time.
void a_keeper_raises_the_horizon_before_it_deletes(Stage& stage) {
  const int64_t end_ms = call(stage, stage.client(), expiring("offer", 1s)).expires_at_ms;
  stage.until_probe("expired keys logged");
  for (ServerProcess* server : {&stage.home(), &stage.standby()}) {
    expect(horizon_ms(load<Word>(&server->region()[kExpiryHorizonAt]), end_ms) >= end_ms,
           "each copy's horizon covers the key");
  }
}

// Had the heir missed the delete, it would have the key in its old slot as well as in its new one.
void the_home_crashes_after_expired_keys_were_made_again(Stage& stage) {
  ClientProcess& client = stage.client();
  const auto key = [](int number) { return fmt::format("match{}", number); };
  for (int number = 0; number < 12; ++number) call(stage, client, expiring(key(number), 3s));
  stage.until_probe("expired keys reaped");
  stage.hold(stage.keeper(), stage.standby());
  KeeperProcess& keeper = stage.keeper();
  keeper.machine.pause();
  for (int number = 0; number < 12; ++number) stage.put(client, fmt::format("other{}", number), "v");
  for (int number = 12; number-- > 0;) stage.put(client, key(number), "again");
  stage.home().kill();
  keeper.machine.resume();
  stage.replace_keeper();
  stage.await_whole();
  for (int number = 0; number < 12; ++number) stage.expect_value(key(number), "again");
}

// The renewal has claimed the slot in time, and is held up until the keeper has claimed it too.
void a_renewal_races_the_keeper(Stage& stage) {
  ClientProcess& owner = stage.client("first", 10s);
  call(stage, stage.client(), expiring("lock", 500ms));
  const auto renewal =
      stage.start(owner, {.op = TESSERA_EXPIRE, .key = "lock", .expiry = TESSERA_EXPIRY_NEVER});
  stage.until_probe("logged");
  stage.hold(owner, stage.home());
  stage.until_probe("expired keys logged");
  stage.release(owner, stage.home());
  if (stage.world.dice.below(2) == 0) stage.home().kill();
  const tessera_status status = stage.finish(renewal).status;
  expect(status != TESSERA_OK, "the later claim wins");
  stage.expect_value("lock", "");
}

// Two of the group's three servers are wrong, as the keeper is. They are a minority of the cluster's.
void the_keeper_and_a_group_are_ahead(Stage& stage) {
  constexpr int64_t kErrorMs = 7'200'000;
  ClientProcess& client = stage.client();
  stage.ledger.most_wall_error_ms = kErrorMs;
  for (ServerProcess* server : {&stage.home(), &stage.standby()}) server->machine.set_wall_error(kErrorMs);
  stage.replace_keeper();
  stage.keeper().machine.set_wall_error(kErrorMs);
  stage.world.run_for(15s);
  for (int number = 0; number < 12; ++number)
    call(stage, client, expiring(fmt::format("lock{}", number), 10min));
  stage.world.run_for(15s);
  for (int number = 0; number < 12; ++number)
    expect(stage.get(client, fmt::format("lock{}", number)).status == TESSERA_OK, "no lock has expired");
}

}  // namespace

std::vector<Story> expiry_stories() {
  constexpr Stage::Cast kQuick{.fold_age_ms = 300, .slots = 256};
  return {
      {"AKeeperRaisesTheHorizonBeforeItDeletes",
       a_keeper_raises_the_horizon_before_it_deletes,
       {.fold_age_ms = 2000},
       {"reap_raises_no_horizon"}},
      {"KeysThatExpireInTheLogReachNoStripe", keys_that_expire_in_the_log_reach_no_stripe, kQuick, {}},
      {"ARequestIdOutlivesItsExpiredKey", a_request_id_outlives_its_expired_key, kQuick, {"reap_drops_ids"}},
      {"TheHomeCrashesAfterExpiredKeysWereMadeAgain",
       the_home_crashes_after_expired_keys_were_made_again,
       {.fold_age_ms = 300},
       {"reap_without_log"}},
      {"ARenewalRacesTheKeeper", a_renewal_races_the_keeper, kQuick, {}},
      {"TheKeeperAndAGroupAreAhead",
       the_keeper_and_a_group_are_ahead,
       {.servers = 9, .fold_age_ms = 300, .groups = 3, .shards = 3},
       {"reap_by_estimate"}},
  };
}

}  // namespace tessera::sim
