#!/usr/bin/env python3
# Marks: test
"""A cold start makes no backed-up key absent (docs/archive.md, "After a power cut").

The cluster's first backup is taken while etcd is down, and the power fails before etcd is back. In the
control etcd stays up.
"""

from lib.archived import Archived
from lib.harness import CONTROL, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    for _ in range(2):  # By the end of the second, the views list the streams.
        cluster.archive("inventory:")
    cluster.must("put", "profile:ann", "level 50")
    if not CONTROL:
        cluster.kill(*cluster.etcds)
    cluster.must("backup", cluster.dir / "monday.backup")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.cut_power()
    cluster.await_cold_start()
    code = cluster.run("get", "profile:ann").returncode
verdict(code != 1, f"a get of a backed-up key exited with {code}, where 1 means absent")
