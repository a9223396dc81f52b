#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/check.h"
#include "odds.h"
#include "sim/probes.h"
#include "stories.h"

namespace tessera::sim {

std::vector<Story> stories() {
  std::vector<Story> all = write_stories();
  std::ranges::move(failover_stories(), std::back_inserter(all));
  std::ranges::move(hollow_stories(), std::back_inserter(all));
  std::ranges::move(repair_stories(), std::back_inserter(all));
  std::ranges::move(slot_stories(), std::back_inserter(all));
  std::ranges::move(loss_stories(), std::back_inserter(all));
  std::ranges::move(damage_stories(), std::back_inserter(all));
  std::ranges::move(wait_stories(), std::back_inserter(all));
  std::ranges::move(deed_stories(), std::back_inserter(all));
  std::ranges::move(batch_stories(), std::back_inserter(all));
  std::ranges::move(insert_stories(), std::back_inserter(all));
  std::ranges::move(doubt_stories(), std::back_inserter(all));
  std::ranges::move(notice_stories(), std::back_inserter(all));
  std::ranges::move(sync_stories(), std::back_inserter(all));
  std::ranges::move(time_stories(), std::back_inserter(all));
  std::ranges::move(request_id_stories(), std::back_inserter(all));
  std::ranges::move(repeat_stories(), std::back_inserter(all));
  std::ranges::move(transaction_stories(), std::back_inserter(all));
  std::ranges::move(transaction_fault_stories(), std::back_inserter(all));
  std::ranges::move(transaction_turn_stories(), std::back_inserter(all));
  std::ranges::move(transaction_split_stories(), std::back_inserter(all));
  std::ranges::move(prefix_stories(), std::back_inserter(all));
  std::ranges::move(format_stories(), std::back_inserter(all));
  std::ranges::move(collection_stories(), std::back_inserter(all));
  std::ranges::move(page_stories(), std::back_inserter(all));
  std::ranges::move(index_stories(), std::back_inserter(all));
  std::ranges::move(part_stories(), std::back_inserter(all));
  std::ranges::move(split_stories(), std::back_inserter(all));
  std::ranges::move(overload_stories(), std::back_inserter(all));
  std::ranges::move(backlog_stories(), std::back_inserter(all));
  std::ranges::move(identity_stories(), std::back_inserter(all));
  std::ranges::move(lapse_stories(), std::back_inserter(all));
  std::ranges::move(watch_stories(), std::back_inserter(all));
  std::ranges::move(receipt_stories(), std::back_inserter(all));
  std::ranges::move(move_stories(), std::back_inserter(all));
  std::ranges::move(pause_stories(), std::back_inserter(all));
  std::ranges::move(protection_stories(), std::back_inserter(all));
  std::ranges::move(rebuild_stories(), std::back_inserter(all));
  std::ranges::move(room_stories(), std::back_inserter(all));
  std::ranges::move(shortage_stories(), std::back_inserter(all));
  std::ranges::move(scheduler_stories(), std::back_inserter(all));
  std::ranges::move(survivor_stories(), std::back_inserter(all));
  std::ranges::move(log_size_stories(), std::back_inserter(all));
  std::ranges::move(expiry_stories(), std::back_inserter(all));
  std::ranges::move(crew_stories(), std::back_inserter(all));
  std::ranges::move(segment_table_stories(), std::back_inserter(all));
  std::ranges::move(etcd_stories(), std::back_inserter(all));
  std::ranges::move(draft_stories(), std::back_inserter(all));
  std::ranges::move(upgrade_stories(), std::back_inserter(all));
  std::ranges::move(archive_stories(), std::back_inserter(all));
  std::ranges::move(backup_stories(), std::back_inserter(all));
  std::ranges::move(saved_trade_stories(), std::back_inserter(all));
  std::ranges::move(copy_stories(), std::back_inserter(all));
  std::ranges::move(power_cut_stories(), std::back_inserter(all));
  std::ranges::move(command_stories(), std::back_inserter(all));
  std::ranges::move(verdict_stories(), std::back_inserter(all));
  std::ranges::move(membership_stories(), std::back_inserter(all));
  return all;
}

namespace {

constexpr bool kSanitized = __has_feature(address_sanitizer);
constexpr uint64_t kSeedsPerPart = kSanitized ? 3 : 40;
constexpr uint64_t kStorySeeds = kSanitized ? 1 : 10;

// Why the store failed the story, if it did.
std::optional<Violation> play(const Story& story, uint64_t seed) {
  std::optional<Violation> failure;
  try {
    Stage stage(seed, story.cast);
    story.play(stage);
    stage.check();
  } catch (const Violation& violation) {
    failure = violation;
  }
  return failure;
}

class Stories : public testing::TestWithParam<size_t> {};

TEST_P(Stories, KeepsThePromises) {
  const Story story = stories()[GetParam()];
  const uint64_t seeds = seeds_wanted("TESSERA_STORY_SEEDS", kStorySeeds);
  bool awaits_bug = !story.open_bug.empty();
  for (uint64_t seed = 1; seed <= seeds || (awaits_bug && seed <= 200); ++seed) {
    const auto failure = play(story, seed);
    if (!failure) continue;
    if (story.open_bug.empty() ||
        std::string_view(failure->what()).find(story.open_bug) == std::string_view::npos) {
      ADD_FAILURE() << "seed " << seed << ": " << failure->what();
    } else {
      awaits_bug = false;
    }
  }
  EXPECT_FALSE(awaits_bug) << "its known issue no longer shows";
}

INSTANTIATE_TEST_SUITE_P(, Stories, testing::Range<size_t>(0, stories().size()),
                         [](const auto& each) { return stories()[each.param].name; });

// In parts, so that they run side by side.
class Seeds : public testing::TestWithParam<std::tuple<size_t, uint64_t>> {};

TEST_P(Seeds, Pass) {
  const auto [profile, part] = GetParam();
  // With many servers and shards a run takes ten times as long as the others.
  const std::string_view name = profiles()[profile].name;
  const uint64_t seeds = name == "fleet" || name == "wide" ? kSeedsPerPart / 3 : kSeedsPerPart;
  const Campaign campaign{
      .first_seed = (part * seeds) + 1, .last_seed = (part + 1) * seeds, .profile = &profiles()[profile]};
  const Findings findings = run_campaign(campaign);
  for (const FailedSeed& failure : findings.failures) FAIL() << describe(campaign, failure);
  EXPECT_EQ(findings.totals.runs, seeds);
}

INSTANTIATE_TEST_SUITE_P(
    , Seeds, testing::Combine(testing::Range<size_t>(0, profiles().size()), testing::Range<uint64_t>(0, 3)),
    [](const auto& each) {
      return fmt::format("{}_{}", profiles()[std::get<0>(each.param)].name, std::get<1>(each.param));
    });

// The tests below are of the tests, which sanitizers add nothing to.
#if !__has_feature(address_sanitizer)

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

TEST(Simulator, ReachesEveryProbe) {
  std::set<std::string_view> missed(probe_names().begin(), probe_names().end());
  const auto strike_reached = [&](Campaign campaign) {
    campaign.jobs = 8;
    campaign.most_failures = UINT32_MAX;  // Other tests judge the runs.
    const Findings findings = run_campaign(campaign);
    for (size_t probe = 0; probe < probe_names().size(); ++probe) {
      if (findings.runs_with_probe[probe] > 0) missed.erase(probe_names()[probe]);
    }
  };
  const std::vector<Story> all = stories();
  strike_reached({.last_seed = all.size(), .play = [&](uint64_t number) { play(all[number - 1], 1); }});
  for (const std::string_view probe : missed) fmt::print("No story reaches '{}'.\n", probe);
  constexpr uint64_t kSeedsAtOnce = 40;
  for (uint64_t seed = 0; seed < 2000 && !missed.empty(); seed += kSeedsAtOnce)
    strike_reached({.first_seed = seed + 1, .last_seed = seed + kSeedsAtOnce});
  EXPECT_THAT(missed, testing::IsEmpty());
}

// Where to search for a mutant that no story catches.
const Profile* hunting_ground(std::string_view mutant) {
  const std::map<std::string_view, std::vector<std::string_view>> grounds{
      {"stale", {"no_take_epoch", "read_log_first"}},
      {"inserts", {"ignore_claims", "no_recheck"}},
      {"folding",
       {"no_keeper_cut", "drop_tombstones", "free_before_ckpt", "ckpt_strictly_higher", "publish_stale_slots",
        "drop_saved_copy"}},
      {"failovers", {"no_fold_old"}},
  };
  for (const auto& [profile, mutants] : grounds) {
    if (std::ranges::count(mutants, mutant) != 0) return find_profile(profile);
  }
  return find_profile("races");
}

// A catch gains a point, a miss loses two, and the story must come to four. One that catches the mutant in
// four seeds of five fails this once in 3,000 changes, and one that leaves it to a coin fails six times in
// seven.
void expect_sure_catch(const Story& story, std::string_view mutant) {
  constexpr int kMostSeeds = 100;
  int caught = 0;
  std::string why = "it passes";
  for (int seed = 1; seed <= kMostSeeds; ++seed) {
    const auto only = static_cast<uint64_t>(seed);
    const Findings findings =
        play_apart(story, {.first_seed = only, .last_seed = only, .mutant = std::string(mutant)});
    for (const FailedSeed& failure : findings.failures) {
      caught += is_unsafe(failure) ? 1 : 0;
      why = failure.why;
    }
    if (caught - (2 * (seed - caught)) >= 4)
      return fmt::print("{} is caught by {}: {}\n", mutant, story.name, why);
  }
  ADD_FAILURE() << story.name << " must force its fault, but catches it in " << caught << " of " << kMostSeeds
                << " seeds: " << why;
}

TEST(Simulator, HasEveryMutantThatAStoryCatches) {
  for (const Story& story : stories())
    EXPECT_THAT(story.catches,
                testing::Each(testing::AnyOfArray(mutant_names().begin(), mutant_names().end())))
        << story.name;
}

class Mutants : public testing::TestWithParam<std::string_view> {};

TEST_P(Mutants, AreCaught) {
  const std::string_view mutant = GetParam();
  std::vector<Story> catchers = stories();
  std::erase_if(catchers, [&](const Story& story) { return std::ranges::count(story.catches, mutant) == 0; });
  for (const Story& story : catchers) expect_sure_catch(story, mutant);
  if (!catchers.empty()) return;
  // A few hunts take minutes of one core, and would be left running long after all other tests.
  Campaign campaign{
      .last_seed = 5000, .profile = hunting_ground(mutant), .mutant = std::string(mutant), .jobs = 4};
  for (;;) {
    const Findings findings = run_campaign(campaign);
    ASSERT_FALSE(findings.failures.empty()) << "no seed caught it";
    const FailedSeed& failure = findings.failures.front();
    campaign.first_seed = failure.seed + 1;
    if (!is_unsafe(failure)) continue;
    ASSERT_NO_THROW(run_seed(failure.seed, campaign.profile)) << "the seed fails without the mutant too";
    return fmt::print("{} is caught: {}\n", mutant, describe(campaign, failure));
  }
}

INSTANTIATE_TEST_SUITE_P(, Mutants, testing::ValuesIn(mutant_names()),
                         [](const auto& each) { return std::string(each.param); });

#endif

}  // namespace
}  // namespace tessera::sim
