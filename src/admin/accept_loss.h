// Turns what a status shows as unreadable into the operator's acceptance of just that.
#pragma once

#include "admin/inspect.h"

namespace tessera {

struct Acceptance {
  bool no_backup = false;     // No restore will follow, so the keys become absent at once.
  bool switched_off = false;  // See Loss.
  // It lapses for any shard whose keeper has not taken it up within this time.
  Duration lasts = 30s;
};

// Returns the number of the loss.
uint64_t accept_listed_loss(const ClusterStatus& listed, const Acceptance& acceptance, Spec& spec);

}  // namespace tessera
