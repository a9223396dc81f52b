#include "admin/grouping.h"

#include <algorithm>
#include <tuple>

#include "format/vote_only.h"

namespace tessera {

uint32_t usual_groups(uint32_t k, uint32_t m, std::span<const ServerSpec> servers) {
  constexpr uint32_t kSmallGroup = 10;
  const auto with_data = static_cast<uint32_t>(servers.size() - std::ranges::count_if(servers, only_votes));
  return m > 1 ? 1 : std::max(with_data / std::max(k + 2, kSmallGroup), 1U);
}

void deal_into_groups(std::span<ServerSpec> servers, uint32_t groups) {
  std::vector<ServerSpec*> order;
  for (ServerSpec& server : servers) order.push_back(&server);
  std::ranges::sort(order, {}, [](const ServerSpec* server) {
    return std::tuple(only_votes(*server), std::string_view(server->rack), server);
  });
  for (size_t turn = 0; turn < order.size(); ++turn) order[turn]->group = turn % groups;
}

}  // namespace tessera
