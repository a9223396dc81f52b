#!/usr/bin/env python3
"""After a flood of tiny records, `usable_bytes` is still near the live bytes.

docs/sizing.md: `usable_bytes` is the amount "at which puts will be refused". On servers of 128 MiB the log
holds more keys than there is room for. The index must grow for them, and takes the room of the records. The
script also shows how many deletes make room again, and with `--crash` that the keys survive two losses. In
the control the values have 1,000 bytes.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
size = 1000 if CONTROL else 8
with Cluster(code="3+2", servers=6, memory="128MiB", shards=2) as cluster:
    stored = cluster.load("put", "k", 10_000_000, size)["stored"]
    until(lambda: cluster.status()["log_bytes"] == 0, 30, "the log is folded")
    time.sleep(10)
    share = min(shard["usable_bytes"] / shard["live_bytes"] for shard in cluster.status()["shards"])
    if "--crash" in sys.argv:
        for address in cluster.by_duty()[-2:]:
            cluster.signal(cluster.node_at(address))
    unread = cluster.load("get", "k", stored, size)["not_right"]
    store, tenths = Resp(cluster.gateway(unordered=True, threads=1)), 0
    while tenths < 10 and store.all(("SET", f"new{n}", "x") for n in range(20)).count("OK") < 20:
        store.all(("DEL", f"k{n}") for n in range(tenths, stored, 10))
        tenths += 1
        time.sleep(5)
verdict(
    share > 0.6 and unread == 0 and tenths < 10,
    f"the fullest shard's usable bytes are {share:.0%} of its live ones; {unread} keys were unreadable; "
    f"puts were taken after deleting {tenths * 10}% of {stored} keys",
)
