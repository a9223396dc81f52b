#!/usr/bin/env python3
"""A cluster that has its original servers again has its original room.

docs/operations.md ("Shards follow the groups' memory"). A server dies, a stand-in is added, the server is
repaired and restarted, and the stand-in is drained and removed. In the control the server is back before
the stand-in is added.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import must, start_again

isolate()
with Cluster(servers=8, groups=2, code="2+1", shards=8, memory="512MiB") as cluster:

    def look():
        time.sleep(4)
        shards = cluster.status()["shards"]
        return [s["group"] for s in shards], 8 * min(s["usable_bytes"] for s in shards) >> 20

    cluster.load("put", "k", 1000, 100)
    before = look()
    address = [s["address"] for s in cluster.status()["servers"] if s["group"] == 1][-1]
    node = cluster.signal(cluster.node_at(address))
    time.sleep(2)
    if CONTROL:
        start_again(cluster, node), cluster.wait_whole()
    stand_in = cluster.extra_server(memory="512MiB")[1]
    must(cluster, "add-server", stand_in, group=1)
    if not CONTROL:
        start_again(cluster, node), cluster.wait_whole()
    must(cluster, "drain", stand_in), must(cluster, "remove-server", stand_in)
    after = look()
verdict(after[1] > 0.95 * before[1], f"the shards' groups and the usable MiB were {before}, and are {after}")
