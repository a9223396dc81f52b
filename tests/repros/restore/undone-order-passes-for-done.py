#!/usr/bin/env python3
# Marks: open
"""An order that a restore has undone takes effect when it is sent again, also after a later loss.

Items: B7, P15 and P133. A purchase is synced. The archivers stop, `restore --overwrite` undoes the purchase,
and a backup is taken with --scan. Power and etcd are lost. The operator restores both sources with --newer
backup, which is true, and the purchase is sent again. The control takes the backup without --scan.
"""

import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate, verdict

isolate()
PURCHASE = "incr", "inv:gems", 100, "--request-id", "order-1182", "--sync"
with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inv:")
    cluster.must("put", "inv:gems", 0)
    cluster.must("backup", monday := cluster.dir / "monday.backup")
    cluster.must(*PURCHASE)
    cluster.kill(*ARCHIVERS)
    cluster.must("restore", monday, "--overwrite")
    cluster.must("backup", tuesday := cluster.dir / "tuesday.backup", *["--scan"] * (not CONTROL))
    time.sleep(3)
    cluster.lose_etcd_too()
    cluster.must("restore", tuesday, *beside(), "--newer=backup")
    cluster.archive("inv:")
    cluster.must(*PURCHASE)
    gems = cluster.run("get", "inv:gems").stdout.decode()
verdict(gems == "100", f"a confirmed order of 100 gems has left {gems}")
