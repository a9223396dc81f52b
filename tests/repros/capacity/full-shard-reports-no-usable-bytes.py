#!/usr/bin/env python3
"""A full cluster's `usable_bytes` is near its live bytes, and deletes that go below it make room.

docs/sizing.md: `usable_bytes` is the amount "at which puts will be refused". Two shards on servers of 128 MiB
are filled until the room that they keep for a larger index makes them full. The figure once left that room
out even for fewer keys, which would not need it, and so was 0. In the control the values are larger, and
the indexes are far from full.
"""

import time

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
with Cluster(code="3+2", servers=6, memory="128MiB", shards=2) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1))
    value, batch, keys = "x" * (1500 if CONTROL else 150), 200 if CONTROL else 2000, 0
    while cluster.status()["full"] < 2:
        store.all(("SET", f"k{keys + n}", value) for n in range(batch))
        keys += batch
        time.sleep(0.1)
    until(lambda: cluster.status()["log_bytes"] == 0, 20, "the log is folded")
    time.sleep(6)
    shards = cluster.status()["shards"]
    share = min(1, *(shard["usable_bytes"] / shard["live_bytes"] for shard in shards))
    if share > 0.5:
        store.all(("DEL", f"k{n}") for n in range(int(sum(s["keys"] for s in shards) * (1.05 - share))))
        until(lambda: cluster.status()["log_bytes"] == 0, 20, "the deletes are folded")
        time.sleep(2)
    refused = 100 - store.all(("SET", f"new{n}", "x") for n in range(100)).count("OK")
verdict(
    share > 0.5 and refused == 0,
    f"the fullest shard's usable bytes are {share:.0%} of its live ones; then {refused} of 100 puts fail",
)
