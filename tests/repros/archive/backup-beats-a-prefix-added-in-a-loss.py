#!/usr/bin/env python3
# Marks: test
"""A synced write outlasts a power cut, and a backup and the archive can be restored "in either order"
(docs/archive.md).

One of two groups loses its power, and is refilled from the archive. While other keys await the backup, the
operator adds a prefix to the archive, and a key of that prefix in the other group is written and synced. Then
all power fails, and the operator restores the backup and the archive. In the control the backup is restored
before the prefix is added.
"""

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate, until, verdict

isolate()
KEY = "order:1182{@0}"

with Archived(servers=6, groups=2, code="2+1", shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    cluster.must("put", KEY, "open")
    cluster.must("backup", backup)
    status = cluster.status()
    group_of = {server["address"]: server["group"] for server in status["servers"]}
    nodes = [cluster.node_at(a) for a in group_of if group_of[a] == group_of[status["shards"][1]["home"]]]
    for node in nodes:
        cluster.processes[node].kill()
    cluster.kill(*nodes)
    for node in nodes:
        cluster.boot(node)
    until(lambda: b"all its keys" in cluster.run("accept-loss").stdout, 60, "the loss is seen")
    cluster.must("accept-loss", "--yes")
    cluster.must("restore", *ARCHIVERS.values(), "--keep-existing")
    if CONTROL:
        cluster.must("restore", backup, "--keep-existing")
    cluster.archive("inventory:", "order:")
    is_synced = cluster.run("put", KEY, "paid", "--sync", timeout_ms=5000).returncode == 0
    assert is_synced or not CONTROL

    cluster.kill(*ARCHIVERS)
    for node in ARCHIVERS:
        del cluster.processes[node]
    cluster.cut_power()
    cluster.accept_loss()
    cluster.restore_both(backup, [cluster.dir / node for node in ARCHIVERS])
    value = cluster.run("get", KEY).stdout.decode()
verdict(
    value == "paid" or (value == "open" and not is_synced),
    f"the order that was {'' if is_synced else 'not '}synced as 'paid' is now {value!r}",
)
