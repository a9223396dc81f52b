#include "cli/torn_keys.h"

#include <gmock/gmock.h>

namespace tessera::cli {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TornKeys : public testing::Test {
 protected:
  TornKeys() {
    for (ShardId shard{}; shard < 2; ++shard) {
      loss_.views.push_back({.shard = shard});
      loss_.passes[shard] = {};
    }
  }
  void trade_in(uint32_t shard) { loss_.passes[ShardId{shard}].guarded = PassWords::kRaised; }

  OpenLoss loss_;
};

TEST_F(TornKeys, LieOnlyInAShardThatHasLostBlocksAndHadATransaction) {
  loss_.views[0].losses_accepted = 7;
  trade_in(1);
  EXPECT_THAT(find_shards_that_may_tear(loss_), IsEmpty());
  trade_in(0);
  EXPECT_THAT(find_shards_that_may_tear(loss_), ElementsAre(loss_.views.data()));
}

TEST_F(TornKeys, MayLieInAShardWhoseHomeDoesNotAnswer) {
  loss_.views[0].losses_accepted = 7;
  loss_.passes.erase(ShardId{0});
  EXPECT_THAT(find_shards_that_may_tear(loss_), ElementsAre(loss_.views.data()));
}

TEST_F(TornKeys, LieInAShardWithNoIndexOnlyIfASurvivorHasHadATransaction) {
  loss_.views[0].losses_accepted = loss_.views[0].blind_loss = 7;
  EXPECT_THAT(find_shards_that_may_tear(loss_), IsEmpty());
  trade_in(1);
  EXPECT_THAT(find_shards_that_may_tear(loss_), ElementsAre(loss_.views.data()));
  loss_.views[1].losses_accepted = loss_.views[1].blind_loss = 7;
  EXPECT_THAT(find_shards_that_may_tear(loss_), IsEmpty());
}

}  // namespace
}  // namespace tessera::cli
