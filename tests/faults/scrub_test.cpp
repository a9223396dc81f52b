// Bits flip in a server's memory.
#include <sys/prctl.h>

#include "faults/damage.h"
#include "faults/story.h"

namespace tessera::faults {
namespace {

using testing::HasSubstr;

const Shape kShape{.memory = "512MiB"};

class Scrub : public testing::Test {
 protected:
  // The servers must stay our descendants, or a kernel with Yama lets only root at their memory.
  static void SetUpTestSuite() { ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0); }

  void expect_scrub_repairs() const {
    EXPECT_THAT(story_.tessera({"scrub"}), testing::ContainsRegex("with [1-9][0-9,]* repair"));
    EXPECT_THAT(story_.tessera({"scrub"}), HasSubstr("with 0 repairs"));
  }

  Story story_{kShape, 30'000};
};

TEST_F(Scrub, DamagedBlocksNeverReachACallerAndAreRepaired) {
  story_.store_in_stripes();
  const Roles roles = story_.testbed.roles();
  ASSERT_GT(damage(story_.cluster.pid(roles.block_holders.at(0)), Pages::kOfBlocks, 5), 100);

  expect_scrub_repairs();

  // A reader that meets damage calls the keeper, which may then repair it before the command does.
  const uint64_t repairs = story_.cluster.status().at("repairs");
  ASSERT_GT(damage(story_.cluster.pid(roles.block_holders.at(0)), Pages::kOfBlocks, 5), 100);
  story_.start_load();
  story_.expect_stored_keys_intact();
  story_.tessera({"scrub"});
  EXPECT_GT(story_.cluster.status().at("repairs"), repairs);
  EXPECT_THAT(story_.tessera({"scrub"}), HasSubstr("with 0 repairs"));

  story_.cluster.kill(roles.block_holders.at(1));  // Its blocks decode only if the repairs are right.
  story_.work();
  story_.expect_promises_kept();
}

TEST_F(Scrub, DamagedCheckpointIsRepairedBeforeItIsNeeded) {
  story_.store_in_stripes();
  const Roles roles = story_.testbed.roles();
  ASSERT_GT(damage(story_.cluster.pid(roles.standbys.at(0)), Pages::kOfIndexes, 20), 20);

  expect_scrub_repairs();
  story_.cluster.kill(roles.home);
  story_.expect_stored_keys_intact();
}

TEST_F(Scrub, DamagedCheckpointIsRepairedAfterItHasBecomeTheIndex) {
  story_.store_in_stripes();
  const Roles roles = story_.testbed.roles();
  ASSERT_GT(damage(story_.cluster.pid(roles.standbys.at(0)), Pages::kOfIndexes, 20), 20);
  story_.cluster.kill(roles.home);

  EXPECT_EQ(story_.stored.verify().wrong_answers(), "");
  story_.stored.forget_last_sweep();
  story_.tessera({"scrub"});
  story_.expect_stored_keys_intact();
}

TEST_F(Scrub, DamagedLogIsRepairedByTheReplay) {
  story_.store_in_logs();
  const Roles roles = story_.testbed.roles();
  // A page of the log looks like one of a block. No frame spans three pages, so none is hit twice.
  ASSERT_GT(damage(story_.cluster.pid(roles.standbys.at(0)), Pages::kOfBlocks, 2), 1000);
  story_.start_load();

  story_.cluster.kill(roles.home);
  story_.fold_logs_that_fill();
  story_.work();
  story_.expect_promises_kept();
  story_.cluster.wait_for([](const json& status) { return status.at("repairs") > 1000; });
}

TEST_F(Scrub, DamagedIndexGivesNoWrongAnswerAndIsRepaired) {
  story_.store_in_stripes();
  ASSERT_GT(damage(story_.cluster.pid(story_.testbed.roles().home), Pages::kOfIndexes, 20), 20);

  EXPECT_EQ(story_.stored.verify().wrong_answers(), "");
  story_.stored.forget_last_sweep();
  story_.tessera({"scrub"});
  story_.expect_stored_keys_intact();
}

TEST_F(Scrub, DamageBeyondParityIsAnErrorAndNeverAValue) {
  story_.store_in_stripes();
  for (const std::string& server : story_.testbed.roles().block_holders) {
    ASSERT_GT(damage(story_.cluster.pid(server), Pages::kOfBlocks, 1), 100);
  }

  const chaos::Findings findings = story_.stored.verify();
  EXPECT_EQ(findings.wrong_answers(), "");
  EXPECT_GT(findings.by_status[TESSERA_LOST], 0) << findings.summary();
  const rig::Ran scrub = story_.cluster.tessera({"scrub"});
  EXPECT_EQ(scrub.code, 1);
  EXPECT_THAT(scrub.out, HasSubstr("Beyond repair"));
  EXPECT_EQ(story_.stored.verify().wrong_answers(), "");
}

}  // namespace
}  // namespace tessera::faults
