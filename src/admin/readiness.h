// The verdict of `tessera ready`, which holds a rolling update up until the last restart has been repaired.
#pragma once

#include "admin/inspect.h"

namespace tessera {

// Empty once the process that now answers at the server's address has joined, and every shard that uses the
// server's group is whole.
std::optional<std::string> why_not_ready(const ClusterStatus& status, const ServerStatus& server);

}  // namespace tessera
