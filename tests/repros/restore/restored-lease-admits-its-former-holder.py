#!/usr/bin/env python3
"""A save with a renewal never lands after a new holder has come, also across a restore
(docs/transactions.md).

Server A holds a lease when the backup is taken, and then freezes. Server B takes the lease and saves the
match. Two memory servers die and take the lease's key, but not the match. After the restore, A wakes and
saves. In the control no memory server dies.
"""

import sys
import time

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
Step = tessera.Step
LEASES = [f"lease:{n}{{@0}}" for n in range(200)]


def save(lease, token, state):
    return bool(
        client.commit([Step.renew_lease(lease, token, 2), Step.put(f"match:{lease[6:-4]}{{@1}}", state)])
    )


def is_lost(key):
    try:
        return client.get(key) is None
    except tessera.Error:
        return True


with Archived(shards=2) as cluster:
    client, backup = cluster.client(), cluster.dir / "monday.backup"
    of_a = {lease: client.acquire_lease(lease, "server-a", 2).token for lease in LEASES}
    cluster.must("backup", backup)
    time.sleep(2.5)
    of_b = {lease: client.acquire_lease(lease, "server-b" + "." * 200, 3600).token for lease in LEASES}
    cluster.fill("filler:", 20_000, 1000)
    if not CONTROL:
        cluster.lose_blocks()
    client = cluster.client()
    lost = LEASES if CONTROL else [lease for lease in LEASES if is_lost(lease)]
    if not lost:
        sys.exit("no lease was lost")
    for lease in lost:
        client.put(f"match:{lease[6:-4]}{{@1}}", "saved by B")
    if not CONTROL:
        cluster.must("restore", backup, "--keep-existing", "--without-archive")
    landed = sum(save(lease, of_a[lease], "stale state of A") for lease in lost)
    undone = sum(client.get(f"match:{lease[6:-4]}{{@1}}") != b"saved by B" for lease in lost)
verdict(
    not landed,
    f"of {len(lost)} saves by the former holder, {landed} were applied, and replaced {undone} of B's",
)
