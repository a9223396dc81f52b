// Deals a new cluster's servers into groups, where the configuration has numbered none. It does no I/O.
#pragma once

#include "format/spec.h"

namespace tessera {

// With one parity block, any two crashes in a group lose data. So such groups have ten servers or a few more,
// or as many as the code needs with a spare one. See journal/wide-groups.md.
uint32_t usual_groups(uint32_t k, uint32_t m, std::span<const ServerSpec> servers);

// Each rack is spread evenly over the groups, and so are the servers that only vote.
void deal_into_groups(std::span<ServerSpec> servers, uint32_t groups);

}  // namespace tessera
