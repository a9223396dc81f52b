// The secret is changed under load, by the steps of docs/security.md.
#include <thread>

#include "faults/story.h"
#include "support/process.h"

namespace tessera::faults {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// Whether a client with this secret, and no other, can use the cluster.
bool admits(const Story& story, const std::string& secret) {
  const support::TempDir dir;
  fs::copy(story.cluster.config(), dir.path());
  support::write_file(dir.path() / "secret", secret);
  return support::run({support::program("tessera"), "put", "k", "v", "--config", dir.path() / "cluster.toml"})
             .code == 0;
}

TEST(Secret, ChangesUnderLoadWithNoFailedRequest) {
  Story story;
  story.store_in_stripes();
  story.start_load();
  const fs::path file = story.cluster.dir() / "secret";
  const json epoch = story.cluster.status()["shards"][0]["epoch"];

  for (const char* next : {"the second secret of this cluster", "the third secret of this cluster"}) {
    const std::string old = support::read_file(file);
    EXPECT_FALSE(admits(story, next));
    support::write_file(file.string() + ".next", next);
    story.tessera({"check-secret"});
    EXPECT_TRUE(admits(story, next));
    EXPECT_TRUE(admits(story, old));

    fs::rename(file.string() + ".next", file);
    std::this_thread::sleep_for(2s);  // By now every server has cut the connections of the old secret.
    story.work();
    EXPECT_FALSE(admits(story, old));
  }
  const json status = story.cluster.wait_until_whole();
  EXPECT_EQ(status["shards"][0]["epoch"], epoch) << "a change of secret was taken for a failure";

  // Keepers that never knew an earlier secret can read etcd, and fail a server over.
  for (const std::string& keeper : story.testbed.keepers()) story.cluster.restart(keeper);
  story.cluster.restart(story.testbed.roles().home);
  story.work();
  story.testbed.wait_until_healed();
  story.expect_promises_kept();
}

}  // namespace
}  // namespace tessera::faults
