// A cluster's status, for scripts. Fields may be added, but none is renamed.
#pragma once

#include "admin/inspect.h"

namespace tessera::cli {

std::string status_json(const ClusterStatus& status);

}  // namespace tessera::cli
