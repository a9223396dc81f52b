// The lines that status has only while something needs an operator.
#include "cli/status_text.h"

#include <gmock/gmock.h>

namespace tessera::cli {
namespace {

using testing::ContainsRegex, testing::HasSubstr, testing::Not;

TEST(StatusText, NamesTheVirtualMachinesThatWouldHearOfNoRestore) {
  ClusterStatus status;
  status.servers = {{.address = "metal:1", .load = {.restores = wire::Restores::kNoHypervisor}},
                    {.address = "told:1", .load = {.restores = wire::Restores::kReported}}};
  EXPECT_THAT(summary_text(status, {}), Not(HasSubstr("Snapshot")));
  for (const char* address : {"a:1", "b:1"})
    status.servers.push_back({.address = address, .load = {.restores = wire::Restores::kUnreported}});
  EXPECT_THAT(summary_text(status, {}), ContainsRegex("\nSnapshot +never restore .*: a:1, b:1\n"));
}

TEST(StatusText, SaysThatEtcdIsFillingFromHalfOfItsQuotaOn) {
  const auto text_with = [](uint64_t used_bytes) {
    return summary_text({}, {.control = ControlStatus{.etcd_usage = Coordinator::Usage{used_bytes}}});
  };
  EXPECT_THAT(text_with(kGiB), Not(HasSubstr("FILLING")));
  EXPECT_THAT(text_with(kGiB + 1),
              HasSubstr("FILLING: 1.0 GiB of 2.0 GiB; set ETCD_AUTO_COMPACTION_RETENTION"));
}

TEST(StatusText, SaysToWaitWhileAnArchiverMayLoadTheCluster) {
  ClusterStatus status;
  status.spec.losses_accepted = 1;
  ShardStatus& shard = status.shards.emplace_back();
  shard.awaits_restore = true;
  shard.losses_accepted = 1;
  EXPECT_THAT(summary_text(status, {}), Not(HasSubstr("wait for an archiver")));
  status.spec.archiving.archivers = {"a:1"};
  EXPECT_THAT(summary_text(status, {}), HasSubstr("wait for an archiver"));
  status.spec.refill.loss = 1;
  EXPECT_THAT(summary_text(status, {}), Not(HasSubstr("wait for an archiver")));
}

}  // namespace
}  // namespace tessera::cli
