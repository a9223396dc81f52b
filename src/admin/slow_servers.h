// Finds servers that answer, but through a link so slow that they hold up their group, and drains them.
//
// Probes are too small to notice such a link, and once the data has moved off, so is all other traffic. So
// the link is measured, with verbs that change nothing. A server that has become fast again is taken back.
#pragma once

#include "admin/operator.h"
#include "keeper/keeper.h"

namespace tessera {

// It runs until it is destroyed, and acts while the board says that this keeper leads.
std::unique_ptr<KeeperHost::Running> watch_for_slow_servers(Env& env, Coordinator& coordinator,
                                                            KeeperHost& host, const HealthBoard& board,
                                                            ClientSettings settings);

}  // namespace tessera
