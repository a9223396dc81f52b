#!/usr/bin/env python3
"""`usable_bytes` is the `live_bytes` at which puts are refused, also after groups have been added.

docs/monitoring.md and docs/sizing.md promise that. A cluster is created with one group and its default of
four shards, and grows by two more groups of the same size, so the shards stand 2, 1, 1. Keys spread evenly
over the shards, so the two that share a group are full when the others are under half full. The control
adds one group, for 2 and 2.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import must, summary

isolate()
with Cluster(servers=6, memory="256MiB", shards=4) as cluster:
    cluster.load("put", "a", 20_000, 4000)
    for group in [1] if CONTROL else [1, 2]:
        must(cluster, "add-server", *(cluster.extra_server()[1] for _ in range(6)), group=group, timeout_s=90)
        must(cluster, "wait", timeout_s=60)
        print(f"with {group + 1} groups, {cluster.status()['usable_bytes'] >> 20} MiB are usable")
    for attempt in range(20):
        if cluster.load("put", f"b{attempt}:", 1_000_000, 4000)["failure"] == "full":
            break
    time.sleep(3)
    print(summary(cluster, 3))
    status = cluster.status()
    assert status["full"]
share = status["live_bytes"] / status["usable_bytes"]
verdict(share > 0.85, f"puts are refused at {share:.0%} of usable_bytes")
