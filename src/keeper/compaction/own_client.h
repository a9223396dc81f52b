#pragma once

#include "client/settings.h"
#include "keeper/shard_owner.h"

namespace tessera {

// For a keeper that reaches beyond its shard, as a client. The owner must outlast that client.
inline ClientSettings own_client_settings(const ShardOwner& owner) {
  const auto servers = [&owner] {
    std::vector<std::string> addresses;
    addresses.reserve(owner.view().members.size());
    for (const Member& member : owner.view().members) addresses.push_back(member.address);
    return addresses;
  };
  return {.servers = servers(),
          .reread_servers = servers,
          .cluster_id = owner.geometry().cluster_id,
          .secret = owner.secret(),
          .remembered_keys = 16,
          .merges = false};
}

}  // namespace tessera
