// What the gateway's INFO takes from the cluster's status.
#pragma once

#include "gateway/census.h"

namespace tessera::cli {

Task<std::optional<gateway::Census>> take_census(Env& env);

}  // namespace tessera::cli
