#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and the archive restore every synced write (docs/archive.md, "After a loss").

A scan is taken on a machine whose clock is an hour ahead, and a key is then changed and synced. A power cut
takes etcd too. The operator restores the backup and then the archive. In the control the clock is right.
"""

import subprocess

from lib.archived import Archived
from lib.harness import CONTROL, isolate, verdict
from lib.wrong_clock import with_clock_ahead

isolate()
with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    cluster.must("put", "inventory:ann", "stick")
    clock = () if CONTROL else with_clock_ahead(cluster.dir, 3600)
    subprocess.run([*clock, *cluster.command("backup", "--scan", backup)], env=cluster.env, check=True)
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.lose_etcd_too()
    cluster.restore_both(backup)
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the synced sword is now {value!r}")
