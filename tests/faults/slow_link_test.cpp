// A server dies while every connection to the servers is slow: 20 ms each way, and about 12 MB a second.
#include "faults/story.h"

namespace tessera::faults {
namespace {

using namespace std::chrono_literals;

class SlowLink : public testing::TestWithParam<std::tuple<Role, uint32_t>> {};
INSTANTIATE_TEST_SUITE_P(
    Any, SlowLink, testing::Combine(testing::Values(Role::kHome, Role::kStandby), testing::Values(1, 2)),
    [](const auto& test) {
      return name_of(std::get<0>(test.param)) + "OfM" + std::to_string(std::get<1>(test.param));
    });

// benchmarks/slow-link.sh holds the same runs to half of the promised wait.
TEST_P(SlowLink, ServerDiesUnderSmallAndLargePuts) {
  const auto [role, m] = GetParam();
  Story story({.servers = 4 + (2 * m), .m = m});
  story.store_in_stripes();
  chaos::Load large(
      story.cluster,
      {.prefix = "large:", .cold_keys = 12, .hot_keys = 0, .mixed_keys = 0, .value_bytes = 1 << 20});
  large.sweep(TESSERA_PUT);
  large.start(2, 4);
  story.start_load();
  story.load.start(2, 2 * kClientRate);
  story.load.advance(3000);

  std::set<pid_t> peers = story.testbed.keeper_pids();
  for (const chaos::Load* load : {&story.load, &large}) {
    for (const pid_t client : load->clients()) peers.insert(client);
  }
  const auto& servers = story.testbed.servers();
  const std::string victim = server_in(story.testbed.roles(), role);
  story.network.add({.nodes = {servers.begin(), servers.end()}, .peers = peers, .delay = 20ms});
  story.load.advance(3000);
  story.cluster.kill(victim);
  story.testbed.wait_until_dropped(victim);
  large.advance(20);

  // What is in flight has to end while the link is still slow.
  large.stop();
  story.load.stop();
  const chaos::Findings findings = large.verify();
  std::cout << findings.summary() << '\n';
  EXPECT_EQ(findings.broken_promises(), "");
  story.expect_promises_kept();
}

}  // namespace
}  // namespace tessera::faults
