// One server is behind a link of about 6 MB a second, while the others are fast.
#include "faults/story.h"

namespace tessera::faults {
namespace {

using namespace std::chrono_literals;

TEST(SlowServer, IsReportedAndDrainedAndThenTakenBack) {
  Story story;
  story.store_in_stripes();
  std::set<pid_t> peers = story.testbed.keeper_pids();
  for (const pid_t client : story.start_load()) peers.insert(client);
  const std::string victim = story.testbed.roles().home;
  const auto await = [&](bool slow) {
    story.cluster.wait_for([&](const json& status) {
      return std::ranges::all_of(status.at("servers"), [&](const json& server) {
        const bool is_out = slow && server.at("address") == story.network.relays().at(victim);
        return server.at("slow") == is_out && server.at("draining") == is_out &&
               (!is_out || server.at("holds_data") == false);
      });
    });
  };

  story.network.add({.nodes = {victim}, .peers = peers, .delay = 40ms});
  await(true);
  story.work();
  story.network.heal();
  await(false);
  story.testbed.wait_until_healed();
  story.expect_promises_kept();
}

TEST(SlowServer, IsUsedAgainWhenItsGroupLosesAnother) {
  Story story;
  story.store_in_stripes();
  const std::string victim = story.testbed.roles().home;
  const auto await = [&](const std::function<bool(const json& status, const json& server)>& done) {
    story.cluster.wait_for([&](const json& status) {
      return std::ranges::any_of(status.at("servers"), [&](const json& server) {
        return server.at("slow") == true && done(status, server);
      });
    });
  };
  story.network.add({.nodes = {victim}, .peers = story.testbed.keeper_pids(), .delay = 40ms});
  await([](const json&, const json& server) { return server.at("holds_data") == false; });
  story.cluster.kill(story.testbed.roles().home);
  await([](const json& status, const json& server) {
    return server.at("draining") == false && status.at("whole") == true;
  });
  story.network.heal();
  story.expect_stored_keys_intact();
}

}  // namespace
}  // namespace tessera::faults
