// The command that gives a running cluster more shards.
#pragma once

#include "admin/operator.h"

namespace tessera {

// Splits every shard until there are so many, and then spreads them over the groups. It may be repeated.
Task<Verdict> split_shards(Operator& admin, uint32_t shards, Patience patience);

// Lets the new shards leave their parents' groups, if the status shows that all of them are there.
void end_split_if_done(const ClusterStatus& status, Spec& spec);

// How far a split has come, if one is under way.
std::optional<std::string> describe_split(const ClusterStatus& status);

}  // namespace tessera
