#!/usr/bin/env python3
# Marks: test
"""A synced write outlasts a power cut, "and so does its request id" (docs/archive.md).

A purchase is synced. The archivers then stop, and a backup is taken with --scan. Power and etcd are lost. In
a new cluster the operator restores both, takes the backup for newer, and the purchase is sent again. In the
control the archivers stay up.
"""

import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate, verdict

isolate()
PURCHASE = "incr", "inventory:ann:gems", 100, "--request-id", "order-1182", "--sync"

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    cluster.must(*PURCHASE)
    if not CONTROL:
        cluster.kill(*ARCHIVERS)
    cluster.must("backup", backup, "--scan")
    time.sleep(3)
    cluster.lose_etcd_too()
    cluster.must("restore", backup, *beside(), *["--newer=backup"] * (not CONTROL))
    cluster.archive("inventory:")
    cluster.must(*PURCHASE)
    gems = cluster.run("get", "inventory:ann:gems").stdout.decode()
verdict(gems == "100", f"one order of 100 gems has left {gems}")
