// The groups that `tessera create` makes.
#include "admin/grouping.h"

#include <map>

#include "cli/helpers.h"
#include "cli/spec_options.h"
#include "format/vote_only.h"

namespace tessera::cli {
namespace {

std::vector<ServerSpec> servers_in_racks(size_t count, size_t racks) {
  std::vector<ServerSpec> servers(count);
  for (size_t i = 0; i < count; ++i)
    servers[i] = {.address = "10.0.0.1:" + std::to_string(7000 + i), .rack = std::to_string(i % racks)};
  return servers;
}

std::map<uint32_t, size_t> sizes_with(const std::string& code, std::vector<ServerSpec> servers,
                                      uint32_t groups = 0) {
  SpecOptions options;
  CLI::App command;
  options.add_to(command);
  command.parse("--code " + code);
  options.group(servers, groups);
  std::map<uint32_t, size_t> sizes;
  for (const ServerSpec& server : options.plan(servers, 16 * kGiB).servers) ++sizes[server.group];
  return sizes;
}

using Sizes = std::map<uint32_t, size_t>;

TEST(Grouping, OneParityBlockGetsAWideGroupOnlyOnRequest) {
  EXPECT_EQ(sizes_with("8+1", servers_in_racks(41, 41)), (Sizes{{0, 11}, {1, 10}, {2, 10}, {3, 10}}));
  EXPECT_EQ(sizes_with("16+1", servers_in_racks(40, 40)), (Sizes{{0, 20}, {1, 20}}));
  EXPECT_EQ(sizes_with("4+1", servers_in_racks(19, 19)), (Sizes{{0, 19}}));
  EXPECT_EQ(sizes_with("8+2", servers_in_racks(40, 40)), (Sizes{{0, 40}}));
  EXPECT_EQ(sizes_with("8+1", servers_in_racks(40, 40), 1), (Sizes{{0, 40}}));
}

TEST(Grouping, GroupsThatTheFileNumbersAreKept) {
  auto servers = servers_in_racks(40, 40);
  for (size_t i = 30; i < servers.size(); ++i) servers[i].group = 7;
  EXPECT_EQ(sizes_with("8+1", servers), (Sizes{{0, 30}, {7, 10}}));
  EXPECT_ANY_THROW(sizes_with("8+1", servers, 4));
  EXPECT_ANY_THROW(sizes_with("8+1", servers_in_racks(40, 40), 41));
}

TEST(Grouping, RacksAndVotersAreSpread) {
  auto servers = servers_in_racks(40, 4);
  for (int i = 0; i < 4; ++i) servers.insert(servers.begin(), as_voter({.address = "voter", .rack = "far"}));
  ASSERT_EQ(usual_groups(2, 1, servers), 4);
  deal_into_groups(servers, 4);
  std::map<std::pair<uint32_t, std::string>, int> counts;
  for (const ServerSpec& server : servers) ++counts[{server.group, server.rack}];
  EXPECT_EQ(counts.size(), 4 * 5);
  for (const auto& [where, count] : counts)
    EXPECT_TRUE(where.second == "far" ? count == 1 : count == 2 || count == 3);
}

}  // namespace
}  // namespace tessera::cli
