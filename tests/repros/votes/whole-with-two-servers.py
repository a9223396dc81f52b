#!/usr/bin/env python3
"""When status says "whole, can lose 1", one more crash is followed by normal service within 10 s.

Promises B5, C2 and O15. Three servers at 2+1: one crashes, the keys are rewritten, and status says
"whole" and `wait` returns. Then a second one crashes. The control has four servers. On 7f6d071,
src/upkeep/inspect.cpp:170 counts only what stays readable. But a shard serves, gets too, only with a
home and a standby, which ok-to-stop knows (src/upkeep/inspect.cpp:223) and `can_lose`, `whole` and so
the Degraded alert do not.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census, holders_of_blocks, summary, tally

isolate()
KEYS, SIZE = 10_000, 1000
with Cluster(servers=4 if CONTROL else 3, code="2+1", memory="512MiB", fold_age_ms=200) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    time.sleep(1)
    cluster.signal(holders_of_blocks(cluster)[0])
    cluster.load("put", "k", KEYS, SIZE)
    if cluster.run("wait", timeout_s=20).returncode:
        verdict(cluster.status()["can_lose"] == 0, summary(cluster))
    print(summary(cluster))
    cluster.signal(cluster.node_at(cluster.status()["shards"][0]["standbys"][0]))
    time.sleep(10)
    read = census(cluster, "get", "k", 2000, SIZE, 5000)
    print(summary(cluster))
verdict(set(read) == {"="}, f"gets from 10 to 15 s after the crash: {tally(read)}")
