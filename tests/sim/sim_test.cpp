#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/check.h"
#include "sim/campaign.h"
#include "sim/probes.h"
#include "stories.h"

namespace tessera::sim {
namespace {

constexpr bool kSanitized = __has_feature(address_sanitizer);
constexpr uint64_t kSeedsPerPart = kSanitized ? 3 : 40;
constexpr uint64_t kStorySeeds = kSanitized ? 2 : 10;

std::vector<Story> stories() {
  std::vector<Story> all = write_stories();
  std::ranges::move(upkeep_stories(), std::back_inserter(all));
  std::ranges::move(damage_stories(), std::back_inserter(all));
  std::ranges::move(wait_stories(), std::back_inserter(all));
  std::ranges::move(cold_stories(), std::back_inserter(all));
  std::ranges::move(overload_stories(), std::back_inserter(all));
  std::ranges::move(turn_stories(), std::back_inserter(all));
  std::ranges::move(table_stories(), std::back_inserter(all));
  std::ranges::move(control_stories(), std::back_inserter(all));
  return all;
}

// Why the store failed the story, or nothing.
std::string play(const Story& story, uint64_t seed, std::string_view mutant = "") {
  std::string why;
  hooks.mutant = mutant;
  try {
    Stage stage(seed, story.cast);
    story.play(stage);
    stage.check();
  } catch (const Violation& violation) {
    why = violation.what();
  }
  hooks.mutant = "";
  return why;
}

class Stories : public testing::TestWithParam<size_t> {};

TEST_P(Stories, KeepsThePromises) {
  for (uint64_t seed = 1; seed <= kStorySeeds; ++seed)
    ASSERT_EQ(play(stories()[GetParam()], seed), "") << "seed " << seed;
}

INSTANTIATE_TEST_SUITE_P(, Stories, testing::Range<size_t>(0, stories().size()),
                         [](const auto& each) { return stories()[each.param].name; });

// In parts, so that they run side by side.
class Seeds : public testing::TestWithParam<std::tuple<size_t, uint64_t>> {};

TEST_P(Seeds, Pass) {
  const auto [profile, part] = GetParam();
  const Campaign campaign{.first_seed = (part * kSeedsPerPart) + 1,
                          .last_seed = (part + 1) * kSeedsPerPart,
                          .profile = &profiles()[profile]};
  const Findings findings = run_campaign(campaign);
  for (const FailedSeed& failure : findings.failures) FAIL() << describe(campaign, failure);
  EXPECT_EQ(findings.totals.runs, kSeedsPerPart);
}

INSTANTIATE_TEST_SUITE_P(
    , Seeds, testing::Combine(testing::Range<size_t>(0, profiles().size()), testing::Range<uint64_t>(0, 3)),
    [](const auto& each) {
      return fmt::format("{}_{}", profiles()[std::get<0>(each.param)].name, std::get<1>(each.param));
    });

TEST(Simulator, GivesOneSeedTheSameRunTwice) {
  std::set<uint64_t> fingerprints;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    std::array<std::string, 2> traces;
    std::array<uint64_t, 2> each{};
    for (size_t run = 0; run < 2; ++run) {
      testing::internal::CaptureStdout();
      each[run] = run_seed(seed, nullptr, Detail::kRequests).fingerprint;
      traces[run] = testing::internal::GetCapturedStdout();
    }
    EXPECT_EQ(each[0], each[1]);
    EXPECT_TRUE(traces[0] == traces[1]) << "seed " << seed;
    EXPECT_EQ(run_seed(seed).fingerprint, each[0]) << "tracing changed the run";
    fingerprints.insert(each[0]);
  }
  EXPECT_EQ(fingerprints.size(), 6);
}

// The tests below are of the tests, which sanitizers add nothing to.
#if !__has_feature(address_sanitizer)

TEST(Simulator, ReachesEveryProbe) {
  std::set<std::string_view> missed(probe_names().begin(), probe_names().end());
  const ProbeWatch watch([&](std::string_view name) { missed.erase(name); });
  for (const Story& story : stories()) play(story, 1);
  for (uint64_t seed = 1; seed <= 2000 && !missed.empty(); ++seed) run_seed(seed);
  EXPECT_THAT(missed, testing::IsEmpty());
}

// Where to search for a mutant that no story catches.
const Profile* hunting_ground(std::string_view mutant) {
  const std::map<std::string_view, std::vector<std::string_view>> grounds{
      {"stale",
       {"no_get_home_epoch", "no_get_standby_epoch", "no_lease_wait", "no_take_epoch", "read_log_first"}},
      {"inserts", {"ignore_claims", "no_recheck", "held_on_empty"}},
      {"folding",
       {"no_keeper_cut", "drop_tombstones", "free_before_ckpt", "ckpt_strictly_higher", "blind_free"}},
      {"failovers", {"no_fold_old", "copy_beside_fold"}},
  };
  for (const auto& [profile, mutants] : grounds) {
    if (std::ranges::count(mutants, mutant) != 0) return find_profile(profile);
  }
  return find_profile("races");
}

// A mutant that merely slows the store down has not shown what its rule is for.
bool is_unsafe(const std::string& why) {
  return why.starts_with("broken") || why.starts_with("lost") ||
         (why.starts_with("not linearizable") && why.find("could not decide") == std::string::npos);
}

class Mutants : public testing::TestWithParam<std::string_view> {};

TEST_P(Mutants, AreCaught) {
  const std::string_view mutant = GetParam();
  for (const Story& story : stories()) {
    if (std::ranges::count(story.catches, mutant) == 0) continue;
    const std::string why = play(story, 1, mutant);
    ASSERT_TRUE(is_unsafe(why)) << story.name << ": " << why;
    return fmt::print("{} is caught by {}: {}\n", mutant, story.name, why);
  }
  Campaign campaign{.last_seed = 5000, .profile = hunting_ground(mutant), .mutant = std::string(mutant)};
  for (;;) {
    const Findings findings = run_campaign(campaign);
    ASSERT_FALSE(findings.failures.empty()) << "no seed caught it";
    const FailedSeed& failure = findings.failures.front();
    campaign.first_seed = failure.seed + 1;
    if (!is_unsafe(failure.why)) continue;
    ASSERT_NO_THROW(run_seed(failure.seed, campaign.profile)) << "the seed fails without the mutant too";
    return fmt::print("{} is caught: {}\n", mutant, describe(campaign, failure));
  }
}

INSTANTIATE_TEST_SUITE_P(, Mutants, testing::ValuesIn(mutant_names()),
                         [](const auto& each) { return std::string(each.param); });

#endif

}  // namespace
}  // namespace tessera::sim
