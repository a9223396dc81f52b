// Says which servers a request has waited for. Everybody else may reach them, so no log or metric need show
// it.
#pragma once

#include "client/job.h"
#include "client/routing/cluster.h"

namespace tessera {

// If the cause is that nobody answered, this points its message at one that names the shard's silent servers
// and the steps that need them. That message lies in the returned buffer. Servers that this process could not
// dial are not blamed for their silence.
Buffer blame_silent_servers(Cause& cause, Cluster& cluster, ShardId shard_number, Time submitted);

}  // namespace tessera
