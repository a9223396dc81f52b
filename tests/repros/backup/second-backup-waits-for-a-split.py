#!/usr/bin/env python3
# Marks: test
"""A backup gives up only when the cluster has not answered for 30 s (docs/backup.md).

This is `backup-gives-up-behind-a-waiting-split` in brief. With --silence-ms 10000, the keeper holds the
second backup back for longer than that, so that a split gets its turn.
"""

import time

from lib.harness import Cluster, isolate, verdict
from lib.membership import must

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=10000) as cluster:
    must(cluster, "put", "key", "value")
    must(cluster, "backup", cluster.dir / "first.backup")
    must(cluster, "split", 2, "--no-wait")
    time.sleep(2)
    began = time.monotonic()
    done = cluster.run("backup", cluster.dir / "second.backup")
    took = time.monotonic() - began
verdict(done.returncode == 0, f"it exited with {done.returncode} after {took:.0f} s: {done.stderr[-120:]}")
