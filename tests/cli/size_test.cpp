// `tessera size`, and the page that quotes it.
#include <regex>

#include "admin/fleet_plan.h"
#include "admin/rack_goal.h"
#include "admin/room_check.h"
#include "cli/helpers.h"
#include "keeper/space/room.h"

namespace tessera::cli {
namespace {

Arguments words_of(const std::string& line) {
  std::istringstream stream(line);
  return {std::istream_iterator<std::string>(stream), {}};
}

TEST(Size, PrintsWhatTheSizingPageSays) {
  const std::string page = support::read_file(TESSERA_SOURCE_DIR "/docs/sizing.md");
  const std::regex example(R"(```console\n\$ tessera (size .*)\n([^`]*)```)");
  int examples = 0;
  for (std::sregex_iterator match(page.begin(), page.end(), example); match != std::sregex_iterator();
       ++match) {
    EXPECT_THAT(tessera(words_of((*match)[1])), prints((*match)[2].str()));
    ++examples;
  }
  EXPECT_GE(examples, 2);
}

TEST(Size, RefusesWhatNoClusterCouldCarry) {
  EXPECT_THAT(tessera(words_of("size --keys 1000 --bytes 10 --memory 16MiB")), ends_with(2, "no cluster"));
  EXPECT_THAT(tessera(words_of("size --keys 4000000000000 --bytes 4000000 --memory 1GiB")),
              ends_with(2, "no cluster"));
  EXPECT_THAT(tessera(words_of("size --keys 1 --bytes 4000000 --rate 1000000000000 --memory 1GiB")),
              ends_with(2, "no cluster"));
  EXPECT_THAT(tessera(words_of("size --keys 0 --bytes 10 --memory 1GiB")), ends_with(2, "--keys"));
  EXPECT_THAT(tessera(words_of("size --keys 10 --bytes 10")), ends_with(2, "--memory"));
}

TEST(Size, PlansOnlyWhatCreateAcceptsAndTheAlertLeavesAlone) {
  for (const uint64_t server_bytes : {4 * kGiB, 240 * kGiB}) {
    for (const uint64_t pair_bytes : {20, 1200, 3'000'000}) {
      const FleetLoad load{.keys = 20 * server_bytes / (pair_bytes + 100),
                           .pair_bytes = pair_bytes,
                           .operations_per_s = 1'000'000'000 / (pair_bytes + 100),
                           .clients = 600};
      const auto plan = plan_fleet(load, {.k = 8, .m = 2, .server_bytes = server_bytes});
      ASSERT_TRUE(plan) << server_bytes << " " << pair_bytes;
      EXPECT_EQ(find_lack_of_room(plan->spec), std::nullopt);
      EXPECT_LT(load.keys * 4, count_usable_keys(plan->spec, pair_bytes) * 3);
      EXPECT_LE(plan->server_gbit, FleetHardware().server_gbit / 2);
    }
  }
}

// At this load ten servers sent 22 Gbit/s, of which keepers received 6. See journal/one-and-four-groups.md.
TEST(Size, AgreesWithAGroupOnSeparateMachines) {
  const FleetLoad load{.keys = 16'000'000, .pair_bytes = 1224, .operations_per_s = 2'130'000, .clients = 110};
  const auto plan = plan_fleet(load, {.k = 8, .server_bytes = 8 * kGiB, .server_gbit = 6, .keeper_gbit = 3});
  ASSERT_TRUE(plan);
  ASSERT_EQ(plan->groups, 1U);
  // The plan is for the busiest server, while another is down.
  EXPECT_NEAR(plan->server_gbit, 22.0 / 8, 0.3);
  EXPECT_NEAR(plan->keeper_gbit * (plan->keepers - 1), 6, 0.9);
}

TEST(Size, PlansForTheLossOfAZoneOrNamesACodeThatSurvivesIt) {
  EXPECT_THAT(tessera(words_of("size --keys 1000 --bytes 10 --memory 16GiB --code 8+2 --zones 3")),
              ends_with(2, "--code 4+2"));
  const FleetLoad load{.keys = 300'000'000, .pair_bytes = 1000};
  const auto plan = plan_fleet(load, {.k = 4, .m = 2, .server_bytes = 64 * kGiB, .zones = 4});
  ASSERT_TRUE(plan);
  EXPECT_EQ(find_missed_goal({}, plan->spec), std::nullopt);
  EXPECT_LT(load.keys * 4, plan->usable_keys * 3);
  // Six of eight servers are left, where the usual capacity counts on seven.
  EXPECT_LT(plan->usable_keys * 10, count_usable_keys(plan->spec, load.pair_bytes) * 9);
}

// A zone has two blocks of every stripe. So one that lacks a server holds as few stripes as two zones do.
TEST(Size, CountsOnSixOfNineServersInThreeZones) {
  const FleetLoad load{.keys = 150'000'000, .pair_bytes = 1000};
  const auto plan = plan_fleet(load, {.k = 4, .m = 2, .server_bytes = 64 * kGiB, .zones = 3});
  ASSERT_TRUE(plan);
  ASSERT_EQ(plan->spec.servers.size(), plan->groups * 9);
  EXPECT_EQ(find_missed_goal({}, plan->spec), std::nullopt);
  EXPECT_LT(load.keys * 4, plan->usable_keys * 3);
  EXPECT_LE(plan->usable_keys, count_usable_keys(plan->spec, load.pair_bytes));
  // Without zones, the capacity counts on eight.
  Spec without_zones = plan->spec;
  for (ServerSpec& server : without_zones.servers) server.rack.clear();
  const CopySize size = copy_size_for({.spec = plan->spec}, plan->usable_keys / plan->spec.geometry.shards);
  const auto columns_of = [&](const Spec& spec) { return Room({.spec = spec}).capacity(size).columns; };
  EXPECT_LE(columns_of(plan->spec) * 4, columns_of(without_zones) * 3);
}

TEST(Size, PlansWideGroupsOnlyWithSeveralParityBlocks) {
  const FleetLoad load{.keys = 5'000'000'000, .pair_bytes = 1200};
  const FleetPlan small =
      plan_fleet(load, {.k = 8, .m = 1, .server_bytes = 240 * kGiB}).value_or(FleetPlan{});
  EXPECT_EQ(small.spec.servers.size(), small.groups * 10);
  EXPECT_GT(small.groups, 1);
  const FleetPlan wide = plan_fleet(load, {.k = 8, .m = 2, .server_bytes = 240 * kGiB}).value_or(FleetPlan{});
  EXPECT_EQ(wide.groups, 1);
  EXPECT_GE(wide.spec.shards(), 2 * wide.spec.servers.size());
  EXPECT_THAT(
      tessera(words_of("size --keys 5000000000 --bytes 1200 --code 8+1 --memory 240GiB")).out,
      testing::AllOf(testing::HasSubstr(" --groups 5"), testing::HasSubstr("We recommend --code 8+2")));
}

// benchmarks/capacity.py fills such a cluster.
TEST(Size, TheSmallestServersAreFilledToNearlyHalf) {
  const auto plan = plan_fleet({.keys = 1, .pair_bytes = 8000}, {.server_bytes = 256 * kMiB});
  ASSERT_TRUE(plan);
  EXPECT_GE(plan->usable_keys * 8000, plan->spec.servers.size() * 256 * kMiB * 45 / 100);
}

}  // namespace
}  // namespace tessera::cli
