#!/usr/bin/env python3
# Marks: test
"""In a cluster made with --for-restore, only the archive's restore, or --without-archive, ends the loss
(docs/archive.md). Until then `accept-loss --no-backup` needs --without-archive too (docs/operations.md).

A cluster with an archive and no backup loses its power and etcd. The operator creates a new one, says that
there is no backup, and restores the archive. In the control the operator only restores.
"""

from lib.archived import Archived, beside
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.lose_etcd_too()
    until(lambda: cluster.run("accept-loss").stdout.count(b"until a restore") == 2, 30, "the shards are made")
    if not CONTROL:
        cluster.run("accept-loss", "--yes", "--no-backup")
    restore = cluster.run("restore", "--finish", "--without-backup", *beside())
    got = cluster.run("get", "inventory:ann")
verdict(
    got.stdout == b"sword",
    f"the restore exited with {restore.returncode}, and a get of the synced key with {got.returncode}",
)
