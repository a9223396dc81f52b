// Parity, not copies, holds the data, and overwritten values give their memory back.
#include "base/bytes.h"
#include "faults/story.h"

namespace tessera::faults {
namespace {

TEST(Space, AMillionValuesTakeUnderOneAndAHalfTimesTheirSize) {
  constexpr uint64_t kValues = 1'000'000;
  Story story({.memory = "1GiB"}, kValues);
  story.store_in_stripes();

  const double ratio = story.cluster.status().at("used_bytes").get<double>() / (kValues * 1200);
  std::cout << "memory ratio " << ratio << '\n';
  EXPECT_GT(ratio, 1.25);  // The parity alone.
  EXPECT_LT(ratio, 1.5);
  story.cluster.kill(story.testbed.roles().home);
  story.expect_stored_keys_intact();
}

TEST(Space, TheMainJobWritesSeveralTimesTheMemory) {
  constexpr uint64_t kClusterBytes = kMiB * 6 * 176;
  Story story({.memory = "176MiB"});
  story.store_in_stripes();

  // The main job, with its reads left out and its keys cut down to about 70% of what this cluster takes.
  for (uint64_t written = 0; written < 3 * kClusterBytes;) {
    const json run = json::parse(story.tessera(
        {"bench", "--keys=100000", "--reads=0", "--clients=4", "--shape=closed", "--seconds=4", "--json"}));
    ASSERT_EQ(run.at("failed"), 0) << run;
    ASSERT_GT(run.at("ops"), 0) << run;
    written += run.at("ops").get<uint64_t>() * 1200;
  }
  story.expect_stored_keys_intact();
}

}  // namespace
}  // namespace tessera::faults
