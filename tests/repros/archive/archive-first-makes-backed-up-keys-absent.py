#!/usr/bin/env python3
# Marks: test
"""With --for-restore, no key is absent until the restore has finished (docs/backup.md).

A power cut takes etcd too, and the operator restores the archive before the backup. In the control the backup
comes first.
"""

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    for key in "profile:ann", "inventory:sold":
        cluster.must("put", key, "saved")
    cluster.must("backup", backup)
    cluster.must("del", "inventory:sold", "--sync")
    cluster.lose_etcd_too()
    steps, codes = [ARCHIVERS.values(), [backup, *beside()]], []
    for names in reversed(steps) if CONTROL else steps:
        cluster.run("restore", *names, "--keep-existing")
        codes.append(cluster.run("get", "profile:ann").returncode)
    sold = cluster.run("get", "inventory:sold").returncode
verdict(
    codes[0] != 1 and codes[1] == 0 and sold == 1,
    f"gets of a backed-up key exited with {codes}, and of a deleted one with {sold}, where 1 means absent",
)
