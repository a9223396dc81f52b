#include "admin/upgrade.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

std::string item(int number) { return fmt::format("item{}", number); }

void put_all(Stage& stage, ClientProcess& client, int keys, char letter) {
  for (int key = 0; key < keys; ++key) stage.put(client, item(key), std::string(400, letter));
}

void hire_a_crew(Stage& stage, ClientProcess& client) {
  stage.keeper().is_busy = true;
  stage.must_reach("hand enlisted");
  stage.world.run_for(1s);
  put_all(stage, client, 10, 'a');
}

// By then the successor has given those extents to other records.
void stripes_of_a_dead_keepers_hand_arrive_late(Stage& stage) {
  ClientProcess& client = stage.client();
  hire_a_crew(stage, client);
  stage.put(client, item(0), std::string(400, 'b'));
  stage.until_probe("stripes sent");
  const KeeperProcess& old = stage.keeper();
  for (const ServerProcess& server : stage.servers) stage.hold(old, server);
  stage.replace_keeper();
  for (const char letter : {'c', 'd', 'e', 'f'}) put_all(stage, client, 10, letter);
  stage.world.run_for(6s);
  put_all(stage, client, 100, 'g');
  stage.until_folded();
  for (const ServerProcess& server : stage.servers) stage.release(old, server);
  stage.world.run_for(5s);
  for (int key = 0; key < 100; ++key)
    expect(stage.get(client, item(key)).value == std::string(400, 'g'), "every record is whole");
}

void a_holder_is_lost_while_hands_write(Stage& stage) {
  ClientProcess& client = stage.client();
  hire_a_crew(stage, client);
  put_all(stage, client, 100, 'b');
  stage.put(client, item(0), "last");
  stage.until_probe("stripes sent");
  ServerProcess& victim = *stage.bystanders().front();
  stage.world.dice.below(2) == 0 ? victim.kill() : victim.machine.pause();
  const Duration start = stage.world.now();
  put_all(stage, client, 100, 'c');
  expect(stage.world.now() - start < 3s, "folding goes on");
  stage.await_whole();
}

Task<> look_for_old_programs(Stage& stage, std::optional<bool>& finds_none) {
  Operator admin(stage.operator_thread, *stage.coordinator, stage.with_addresses());
  OldPrograms old;
  const Verdict verdict = co_await find_old_programs(admin, old);
  finds_none = verdict.status == TESSERA_OK && old.none();
}

// The writes keep the hands at work, and so connected.
void hands_answer_a_headcount(Stage& stage) {
  ClientProcess& client = stage.client();
  hire_a_crew(stage, client);
  std::optional<bool> finds_none;
  stage.spawn(look_for_old_programs(stage, finds_none));
  for (; !finds_none; stage.world.run_for(100ms)) put_all(stage, client, 5, 'b');
  expect(*finds_none, "`tessera upgrade` takes no hand for an old program");
}

void hands_leave_when_the_load_has_passed(Stage& stage) {
  const size_t threads = stage.keeper().threads().size();
  hire_a_crew(stage, stage.client());
  stage.until_folded();
  stage.keeper().is_busy = false;
  stage.world.run_for(5s);
  expect(stage.keeper().threads().size() == threads, "the shard has one thread again");
}

}  // namespace

std::vector<Story> crew_stories() {
  constexpr Stage::Cast kQuick{.fold_age_ms = 10, .open_chunk_ms = 300, .slots = 512};
  return {
      {"StripesOfADeadKeepersHandArriveLate",
       stripes_of_a_dead_keepers_hand_arrive_late,
       kQuick,
       {"no_crew_cut"}},
      {"AHolderIsLostWhileHandsWrite", a_holder_is_lost_while_hands_write, kQuick, {}},
      {"HandsAnswerAHeadcount",
       hands_answer_a_headcount,
       {.fold_age_ms = 10, .open_chunk_ms = 300, .slots = 512, .level = kLowestServedLevel},
       {"hands_miss_the_headcount"}},
      {"HandsLeaveWhenTheLoadHasPassed", hands_leave_when_the_load_has_passed, kQuick, {}},
  };
}

}  // namespace tessera::sim
