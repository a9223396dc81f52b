// The verdict of `tessera ok-to-stop`.
#pragma once

#include "admin/control_status.h"

namespace tessera {

// Why that server should not be stopped now, if there is a reason. `control` must have been read after
// `status`.
std::optional<std::string> find_objection(const ClusterStatus& status, const ControlStatus& control,
                                          const ServerStatus& server);

}  // namespace tessera
