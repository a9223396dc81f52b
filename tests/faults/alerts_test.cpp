// The shipped alert rules, under the faults that need a relay or a server's memory. cli/monitoring_test.cpp
// has the others.
#include <sys/prctl.h>

#include "faults/damage.h"
#include "faults/story.h"
#include "support/prometheus.h"

namespace tessera::faults {
namespace {

using namespace std::chrono_literals;

class Alerts : public testing::Test {
 protected:
  // The servers must stay our descendants, so that their memory can be damaged.
  static void SetUpTestSuite() { ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0); }

  Story story_{{}, 3000};
  const support::Prometheus prometheus_{story_.cluster};
};

TEST_F(Alerts, DamageIsReportedAndPagesOnceAGetFails) {
  story_.store_in_stripes();
  const std::vector<std::string> servers = story_.testbed.roles().block_holders;
  ASSERT_GT(damage(story_.cluster.pid(servers.at(0)), Pages::kOfBlocks, 5), 10);
  story_.tessera({"scrub"});
  prometheus_.expect_alert("TesseraDamageRepaired");

  for (const std::string& server : servers) damage(story_.cluster.pid(server), Pages::kOfBlocks, 1);
  ASSERT_GT(story_.stored.verify().by_status[TESSERA_LOST], 0);
  prometheus_.expect_page("TesseraDamageBeyondRepair");
}

TEST_F(Alerts, AServerBehindASlowLinkPages) {
  story_.store_in_stripes();
  story_.network.add(
      {.nodes = {story_.testbed.roles().home}, .peers = story_.testbed.keeper_pids(), .delay = 40ms});
  prometheus_.expect_page("TesseraServerLate");
  prometheus_.expect_alert("TesseraServerSlow");
}

}  // namespace
}  // namespace tessera::faults
