#!/usr/bin/env python3
"""A restore that names the archive brings every synced write back (docs/recovery.md).

A key is synced after the backup, and everything is lost. The operator wrongly passes `--newer backup`,
although the files show the opposite, and heeds a refusal. The control leaves that flag out.
"""

from lib.archived import Archived, beside
from lib.harness import CONTROL, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    backup = cluster.dir / "monday.backup"
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "stick", "--sync")
    cluster.must("backup", backup)
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.lose_etcd_too()
    if CONTROL or cluster.run("restore", backup, *beside(), "--newer=backup").returncode:
        cluster.must("restore", backup, *beside())
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the synced sword came back as {value!r}")
