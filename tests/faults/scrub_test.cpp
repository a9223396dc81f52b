// Bits flip in a server's memory.
#include <fcntl.h>
#include <sys/prctl.h>

#include <fstream>
#include <sstream>

#include "base/bytes.h"
#include "faults/story.h"
#include "net/descriptor.h"

namespace tessera::faults {
namespace {

using testing::HasSubstr;

constexpr uint64_t kPageBytes = 4 * kKiB;
const Shape kShape{.memory = "512MiB"};

struct Mapping {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// The server keeps its region, and nothing else of that size, out of core files.
Mapping region_of(pid_t server) {
  std::ifstream maps("/proc/" + std::to_string(server) + "/smaps");
  Mapping mapping;
  for (std::string line; std::getline(maps, line);) {
    char dash = 0;
    Mapping next;
    if (std::istringstream(line) >> std::hex >> next.begin >> dash >> next.end && dash == '-') mapping = next;
    if (line.starts_with("VmFlags:") && line.find(" dd") != std::string::npos &&
        mapping.end - mapping.begin == 512 * kMiB) {
      return mapping;
    }
  }
  throw std::runtime_error("the server has no region");
}

// No word repeats in a page of values or parity. In a page of an index or a table, the empty entries do.
enum class Pages : uint8_t { kOfBlocks, kOfIndexes };

// Flips one bit of a word in use, in every `stride`-th such page. Returns how many.
size_t damage(pid_t server, Pages kind, size_t stride) {
  const Mapping region = region_of(server);
  const std::string path = "/proc/" + std::to_string(server) + "/mem";
  const net::Descriptor memory(net::or_throw(open(path.c_str(), O_RDWR | O_CLOEXEC), path));
  Random random(1);
  std::array<Word, kPageBytes / kWordBytes> page{};
  size_t found = 0;
  for (uint64_t address = region.begin; address < region.end; address += kPageBytes) {
    net::or_throw(pread(memory.get(), page.data(), kPageBytes, address), path);
    const auto pair = std::ranges::adjacent_find(page);
    const bool is_block = pair == page.end();
    const auto in_use = [&](const Word& word) { return is_block || word != *pair; };
    if (is_block != (kind == Pages::kOfBlocks) || std::ranges::none_of(page, in_use) || ++found % stride != 0)
      continue;
    size_t victim = random.below(page.size());
    while (!in_use(page[victim])) victim = random.below(page.size());
    const uint64_t offset = victim * kWordBytes + random.below(kWordBytes);
    const auto flipped = static_cast<char>(bytes_in(page)[offset] ^ 1 << random.below(8));
    net::or_throw(pwrite(memory.get(), &flipped, 1, address + offset), path);
  }
  return found / stride;
}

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
