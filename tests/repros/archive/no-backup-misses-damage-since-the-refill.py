#!/usr/bin/env python3
"""`accept-loss --no-backup` gives up no archived key without --without-archive (docs/operations.md).

After a cold start the other keys await their backup. A synced key's index entry is then damaged in both
copies. The operator says that there is no backup, and later restores the archive. The control says so with
`restore --finish`.
"""

import os

from lib.archived import ARCHIVERS, Archived
from lib.damage import Holder, index_entries
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with Archived(shards=1) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("sword", "other:")
    cluster.must("backup", cluster.dir / "monday.backup")
    cluster.must("put", "sword", "new", "--sync")
    cluster.cut_power()
    cluster.await_cold_start()
    cluster.pids.update({node: process.pid for node, process in cluster.processes.items()})
    _, entries = index_entries(cluster)
    cluster.must("sync", "sword")
    home = Holder(cluster, cluster.home())
    standby = Holder(cluster, cluster.status()["shards"][0]["standbys"][0])
    for at in entries:
        for holder in standby, home:
            os.pwrite(holder.memory, bytes(range(1, 17)), at - home.base + holder.base)
    cluster.run("scrub")
    until(lambda: b"records are gone" in cluster.run("accept-loss").stdout, 20, "the loss is seen")
    cluster.must(
        *(("restore", "--finish", "--without-backup") if CONTROL else ("accept-loss", "--yes", "--no-backup"))
    )
    cluster.run("accept-loss", "--yes")
    cluster.run("restore", *ARCHIVERS.values(), "--keep-existing")
    got = cluster.run("get", "sword")
verdict(got.stdout == b"sold to ann", f"a get of the synced key exits with {got.returncode}")
