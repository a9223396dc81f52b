// What a sync waits for in the library, and what `tessera up --archive` keeps of synced writes.
#include <gmock/gmock.h>

#include "support/local_cluster.h"
#include "tessera/tessera.hpp"

namespace tessera {
namespace {

namespace fs = std::filesystem;
using support::LocalCluster;

TEST(Sync, StaysBehindATradeThatWaitsForAnotherKeysShard) {
  const LocalCluster cluster({"--memory", "256MiB", "--shards", "2", "--archive"});
  // It holds what is submitted before it has opened, and then finds the log of shard 0 backed up.
  Client client(
      {.config_path = cluster.config(), .timeout = std::chrono::seconds(60), .open_in_background = true});
  enum Tag : uint8_t { kSave, kTrade, kSync };
  const std::string state(16'000, 's');
  for (int match = 0; match < 1000; ++match)
    ASSERT_EQ(client.submit(Request::put("match:" + std::to_string(match) + "{@0}", state).tag(kSave)),
              TESSERA_OK);
  const std::vector steps{Request::put("ann{@0}", "gold"), Request::put("bo{@1}", "sword")};
  ASSERT_EQ(client.submit(Request::transaction(steps).tag(kTrade)), TESSERA_OK);
  ASSERT_EQ(client.submit(Request::sync("bo{@1}").tag(kSync)), TESSERA_OK);
  std::vector<uint64_t> order;
  while (client.stats().in_flight > 0) {
    for (const tessera_result& result : client.poll(Client::kWhileInFlight)) {
      EXPECT_EQ(result.status, TESSERA_OK) << result.message;
      if (result.tag != kSave) order.push_back(result.tag);
    }
  }
  EXPECT_EQ(order.back(), kSync);
}

TEST(Sync, OutlastsAnUpThatWasCutShort) {
  const LocalCluster cluster({"--memory", "256MiB", "--archive"});
  const fs::path root = cluster.dir() / "archive";
  const fs::path old = cluster.dir() / "old";
  const auto try_up = [&] {
    return support::run(
        {support::program("tessera"), "up", "--dir", cluster.dir(), "--memory", "256MiB", "--archive"});
  };
  const auto up = [&] {
    const support::Ran ran = try_up();
    ASSERT_EQ(ran.code, 0) << ran;
  };
  const auto save_and_stop = [&](const char* value) {
    ASSERT_EQ(cluster.tessera({"put", "ann", value, "--sync"}).code, 0);
    ASSERT_EQ(cluster.down().code, 0);
  };
  constexpr auto kWithLinks = fs::copy_options::recursive | fs::copy_options::copy_symlinks;
  const auto undo_the_last_steps = [&] {
    fs::rename(root / "current", root / "next");
    fs::copy(old, root, kWithLinks | fs::copy_options::skip_existing);
  };
  save_and_stop("stick");
  fs::copy(root, old, kWithLinks);
  up();
  save_and_stop("sword");
  undo_the_last_steps();
  up();
  EXPECT_EQ(cluster.tessera({"get", "ann"}).out, "sword");

  // A moment earlier, no archiver would have had all the keys.
  ASSERT_EQ(cluster.down().code, 0);
  undo_the_last_steps();
  for (const char* node : {"archiver-0", "archiver-1"}) {
    for (const char* line : {"line.0", "line.1"})
      fs::remove(root / node / fs::read_symlink(root / "next").filename() / line);
  }
  // The lines of the past still show that syncs may have succeeded.
  EXPECT_NE(try_up().err.find("--allow-older"), std::string::npos);
  for (const char* node : {"archiver-0", "archiver-1"}) {
    for (const auto& file :
         fs::directory_iterator(root / node / fs::read_symlink(root / "next").filename())) {
      if (file.path().stem() == "past") fs::remove(file);
    }
  }
  up();
  EXPECT_EQ(cluster.tessera({"get", "ann"}).out, "stick");
}

}  // namespace
}  // namespace tessera
