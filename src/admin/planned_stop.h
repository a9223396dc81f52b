// What a service manager runs around a memory server's restart, so that planned work leaves protection for a
// crash.
//
// The servers of a group take turns through a note in etcd, since two that asked together would both hear
// yes. The note also remembers a drain that must be undone.
#pragma once

#include "admin/operator.h"

namespace tessera {

// `address` is the server's in the cluster, or the one that it listens on if it runs on this machine.
//
// Waits until that server can be stopped, and drains it if `ok-to-stop` asks for that. No failure ends the
// wait, because the stop follows whatever the verdict.
Task<Verdict> prepare_to_stop(Operator& admin, std::string address, Patience patience);
// Ends that server's turn, and undoes its drain. Otherwise the next to stop does so.
Task<Verdict> finish_restart(Operator& admin, std::string address, Patience patience);

}  // namespace tessera
