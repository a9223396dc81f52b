// The verdict of `tessera ok-to-stop`.
#pragma once

#include "admin/control_status.h"

namespace tessera {

// Why that server should not be stopped now, if there is a reason. `control` must have been read after
// `status`.
std::optional<std::string> find_objection(const ClusterStatus& status, const ControlStatus& control,
                                          const ServerStatus& server);

// Whether its stop would leave no protection for a crash, although a drain could keep that.
bool needs_drain(const ClusterStatus& status, const ServerStatus& server);

}  // namespace tessera
