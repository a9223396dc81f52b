#!/usr/bin/env python3
# Marks: open
"""`tessera status` counts a collection as one key. In the control it is too small to have pages."""

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    redis = Resp(cluster.gateway())
    for n in range(1 if CONTROL else 100):
        redis("RPUSH", "queue", str(n) * 5000)
    until(lambda: (now := cluster.status())["keys"] > 0 and now["log_bytes"] == 0, 60, "the log is folded")
    keys = cluster.status()["keys"]
verdict(keys == 1, f"status counts {keys} keys")
