// Commands on collections, as the library runs them.
#include <fmt/format.h>

#include "sim/client/line.h"

namespace tessera::sim {
namespace {

std::string list_in(Trader& trader, Bytes key) {
  return text_of(trader.call(Line(key, {"lrange", "0", "-1"}).request()));
}

// The client hears nothing more once it has sent so many messages.
template <bool HasId>
void a_push_is_cut_off_at_each_message(Stage& first) {
  int unknown = 0;
  for (int messages = 1, goes_on = 1; goes_on != 0; ++messages) {
    Stage stage = first.twin();
    Trader game(stage, {.silence = 1s});
    game.call(Line("queue", {"rpush", "a"}).request());
    const Line push("queue", {"rpush", "b"}, HasId ? "job" : "");
    const Stage::Pending pending = game.submit(push.request(300));
    goes_on = game.until_messages(messages) ? 1 : 0;
    for (const ServerProcess& server : stage.servers) stage.hold(server, game);
    const tessera_status status = stage.finish(pending).status;
    unknown += status == TESSERA_UNKNOWN ? 1 : 0;
    stage.world.run_for(1500ms);
    for (const ServerProcess& server : stage.servers) stage.release(server, game);

    if (HasId) expect(game.call(push.request()).status == TESSERA_OK, "its repeat succeeds");
    const std::string seen = list_in(game, "queue");
    const bool may_lack_it = !HasId && status != TESSERA_OK;
    const bool may_have_it = HasId || status == TESSERA_OK || status == TESSERA_UNKNOWN;
    expect((seen == "a" && may_lack_it) || (seen == "ab" && may_have_it), "its outcome is true: " + seen);
    stage.home().kill();
    stage.until_failover();
    stage.world.run_for(1s);
    expect(list_in(game, "queue") == seen, "the client's next read has made it final");
  }
  expect(unknown > 0, "some outcome is unknown");
}

void a_pop_of_nothing_spends_its_id(Stage& stage) {
  Trader game(stage);
  const Line pop("queue", {"lpop"}, "poll");
  expect(text_of(game.call(pop.request())).empty(), "the queue is empty");
  game.call(Line("queue", {"rpush", "job"}).request());
  expect(game.call(pop.request()).repeated && list_in(game, "queue") == "job", "a late copy takes nothing");
}

void two_lists_change_together_through_a_failover(Stage& stage) {
  Trader ann(stage);
  Trader bo(stage);
  constexpr int kRounds = 12;
  const auto fatal_round = stage.world.now().count() % kRounds;
  for (int round = 0; round < kRounds; ++round) {
    const std::array<std::string, 2> ids{fmt::format("ann{}", round), fmt::format("bo{}", round)};
    const auto trade = [&](size_t who) {
      const std::string name = ids[who].substr(0, 1);
      const Line one("one", {"rpush", name});
      const Line other("other", {"rpush", name});
      return (who == 0 ? ann : bo)
          .submit({step(TESSERA_PUT, ids[who], "done"), one.request(), other.request()},
                  {.request_id = {ids[who].data(), ids[who].size()}});
    };
    const std::array pending{trade(0), trade(1)};
    if (round == fatal_round && ann.until_messages(1 + (round / 2))) stage.home().kill();
    for (size_t who = 0; who < pending.size(); ++who) {
      Answer answer = stage.finish(pending[who]);
      if (answer.status == TESSERA_UNKNOWN) answer = stage.finish(trade(who));
      expect(answer.status == TESSERA_OK, "a trade succeeds: " + answer.message);
    }
  }
  const std::string order = list_in(ann, "one");
  expect(std::ssize(order) == 2L * kRounds && std::ranges::count(order, 'a') == kRounds,
         "each trade applies once");
  expect(list_in(bo, "other") == order, "both lists have them in one order");
}

}  // namespace

std::vector<Story> collection_stories() {
  constexpr Stage::Cast kWideUnits{.log_bytes = 64 * kKiB, .log_unit_bytes = 2 * kKiB};
  return {
      {"APushIsCutOffAtEachMessage", a_push_is_cut_off_at_each_message<false>, kWideUnits},
      {"APushWithAnIdIsCutOffAtEachMessage", a_push_is_cut_off_at_each_message<true>, kWideUnits},
      {"APopOfNothingSpendsItsId", a_pop_of_nothing_spends_its_id, {}, {"idle_command_keeps_its_id"}},
      {"TwoListsChangeTogetherThroughAFailover", two_lists_change_together_through_a_failover, kWideUnits},
  };
}

}  // namespace tessera::sim
