// The verdict of `tessera ready`, which holds a rolling update up until the last restart has been repaired.
#pragma once

#include "admin/inspect.h"

namespace tessera {

// Empty once the process that now answers at the server's address has joined, and every shard is whole. A
// platform may ask only the servers that it has restarted, and the next that it stops may be of any group.
std::optional<std::string> why_not_ready(const ClusterStatus& status, const ServerStatus& server);

}  // namespace tessera
