// What a service manager runs around a memory server's restart, so that planned work leaves protection for a
// crash.
//
// The servers of a group take turns through a note in etcd, since two that asked together would both hear
// yes. The note also remembers a drain that must be undone.
#pragma once

#include "admin/servers.h"

namespace tessera {

struct NamedServer {
  std::string address;  // In the cluster, or the one that it listens on if it runs on this machine.
  uint64_t host = 0;    // Its wire::Load::host in the second case.
};

// Waits until that server can be stopped, and drains it if `ok-to-stop` asks for that. No failure ends the
// wait, because the stop follows whatever the verdict.
Task<Verdict> prepare_to_stop(Operator& admin, NamedServer server, Patience patience);
// Ends that server's turn, and undoes its drain. Otherwise the next to stop does so.
Task<Verdict> finish_restart(Operator& admin, NamedServer server, Patience patience);
// Comes before an operator's own drain of those servers, so that the end of no turn undoes it.
Task<Verdict> take_over_drains(Operator& admin, Addresses addresses);

}  // namespace tessera
