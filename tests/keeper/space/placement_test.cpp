#include "keeper/space/placement.h"

#include "groups.h"

namespace tessera {
namespace {

// The servers that get the data of a new segment at 6+1. The first two have the copies, and the last two have
// only had parity.
std::set<uint32_t> servers_of_data(uint64_t free_beside_copies) {
  View view = view_of(6, 1, std::vector<uint64_t>(8, 1024));
  view.index_parts.emplace_back();
  view.copies = {{.member = 1}, {.member = 2}};
  std::map<uint32_t, uint64_t> free;
  for (uint32_t member = 1; member <= 8; ++member) free[member] = member <= 6 ? 768 : 896;
  free[1] = free[2] = free_beside_copies;
  const Segment segment = place_segment(view, 6, free, Roles(view)).value_or(Segment{});
  std::set<uint32_t> servers;
  for (uint32_t column = 0; column < segment.k; ++column) servers.insert(segment.columns[column].member);
  return servers;
}

TEST(Placement, LogsAndIndexesDoNotSpreadTheDataOverAnotherServer) {
  EXPECT_EQ(servers_of_data(400), (std::set<uint32_t>{1, 2, 3, 4, 5, 6}));
}

TEST(Placement, AHomeThatIsNearlyFullGivesWay) {
  const std::set<uint32_t> servers = servers_of_data(100);
  EXPECT_EQ(servers.size(), 6);
  EXPECT_LT(servers.count(1) + servers.count(2), 2);
}

}  // namespace
}  // namespace tessera
