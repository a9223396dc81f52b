#!/usr/bin/env python3
# Marks: test
"""A cold start makes no backed-up key absent (docs/archive.md, "After a power cut").

The cluster's first backup is taken while etcd is down. The keepers restart before etcd does. Later power is
cut. In the control etcd stays up.
"""

import time

from lib.archived import Archived
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    cluster.must("put", "profile:ann", "level 50")
    time.sleep(2)
    if not CONTROL:
        cluster.kill(*cluster.etcds)
    cluster.must("backup", cluster.dir / "monday.backup")
    time.sleep(1)
    cluster.kill(*cluster.keepers)
    for node in cluster.keepers + ([] if CONTROL else cluster.etcds):
        cluster.boot(node)
    until(lambda: cluster.run("put", "inventory:ann", "sword", "--sync").returncode == 0, 60, "a sync")
    time.sleep(3)
    cluster.cut_power()
    cluster.await_cold_start()
    code = cluster.run("get", "profile:ann").returncode
verdict(code != 1, f"a get of a backed-up key exited with {code}, where 1 means absent")
