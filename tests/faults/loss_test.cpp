// More servers fail than the code covers.
#include "faults/story.h"
#include "tessera/tessera.hpp"

namespace tessera::faults {
namespace {

using testing::HasSubstr;

// Two groups, so that some keys are out of harm's way even when a home and its standby go.
const Shape kShape{.servers = 12, .memory = "256MiB", .more_flags = {"--groups=2"}};

class TooManyServers : public testing::TestWithParam<Role> {
 protected:
  TooManyServers() {
    story_.store_in_stripes();
    story_.start_load();
    before_ = read_stored_keys();
    const Roles roles = story_.testbed.roles();
    victims_ = {roles.home, roles.standbys.at(0)};
    if (GetParam() == Role::kHome) return;
    victims_.clear();
    const json status = story_.cluster.status();
    for (const json& server : status.at("servers")) {
      if (victims_.size() < 2 && server.at("group") == 0 && server.at("homes") == 0 &&
          server.at("standbys") == 0) {
        victims_.push_back(story_.testbed.server_at(server.at("address")));
      }
    }
  }

  std::vector<Answer> read_stored_keys() const {
    Client client({.config_path = story_.cluster.config()});
    std::vector<std::string> keys(story_.stored.keys().size());
    for (uint32_t i = 0; i < keys.size(); ++i) keys[i] = story_.stored.keys().key(i);
    return client.multi_get(keys);
  }

  // Every stored key has its value, or else the given status. Returns the latter keys.
  std::vector<size_t> expect_value_or(tessera_status status) const {
    const std::vector<Answer> answers = read_stored_keys();
    std::vector<size_t> affected;
    for (size_t i = 0; i < answers.size(); ++i) {
      if (answers[i].status == status) {
        affected.push_back(i);
      } else if (!answers[i].found() || answers[i].value != before_[i].value) {
        ADD_FAILURE() << "key " << i << ": " << tessera_status_name(answers[i].status) << ", "
                      << answers[i].message;
        break;
      }
    }
    EXPECT_GT(affected.size(), 0);
    EXPECT_LT(affected.size(), answers.size());
    return affected;
  }

  void wait_until_status_names_the_loss() const {
    story_.cluster.wait_for([](const json& status) {
      return status.at("can_lose") < 0 && std::ranges::any_of(
                                              status.at("shards"),
                                              [](const json& shard) {
                                                return shard.at("index_lost") == true ||
                                                       shard.at("lost_segments") > 0;
                                              });
    });
  }

  Story story_{kShape};
  std::vector<Answer> before_;
  std::vector<std::string> victims_;
};

INSTANTIATE_TEST_SUITE_P(Both, TooManyServers, testing::Values(Role::kHome, Role::kBlockHolder),
                         [](const auto& test) {
                           return test.param == Role::kHome ? "IndexCopies" : "BlockHolders";
                         });

TEST_P(TooManyServers, PauseAndEverythingReturns) {
  for (const std::string& server : victims_) story_.cluster.stop(server);
  wait_until_status_names_the_loss();
  expect_value_or(TESSERA_LOST);

  for (const std::string& server : victims_) story_.cluster.cont(server);
  story_.testbed.wait_until_healed();
  story_.work();
  story_.expect_nothing_lost();
}

TEST_P(TooManyServers, DieAndTheOperatorAcceptsTheLoss) {
  story_.kill_together(victims_);
  wait_until_status_names_the_loss();
  const std::vector<size_t> lost = expect_value_or(TESSERA_LOST);

  // Empty servers at the same addresses must not turn "lost" into "absent".
  for (const std::string& server : victims_) story_.cluster.start(server);
  story_.work();
  EXPECT_EQ(expect_value_or(TESSERA_LOST), lost);
  EXPECT_EQ(story_.load.verify().wrong_answers(), "");

  const rig::Ran asked = story_.cluster.tessera({"accept-loss"});
  EXPECT_EQ(asked.code, 1);
  EXPECT_THAT(asked.out, HasSubstr("shard"));
  story_.tessera({"accept-loss", "--yes"});
  EXPECT_EQ(expect_value_or(TESSERA_LOST), lost);
  story_.tessera({"accept-loss", "--yes", "--no-backup"});
  EXPECT_EQ(expect_value_or(TESSERA_ABSENT), lost);

  story_.testbed.wait_until_healed();
  const std::string key = story_.stored.keys().key(lost.at(0));
  story_.tessera({"put", key, "anew"});
  story_.cluster.kill(story_.testbed.roles().home);
  EXPECT_EQ(story_.tessera({"get", key}), "anew");
}

}  // namespace
}  // namespace tessera::faults
