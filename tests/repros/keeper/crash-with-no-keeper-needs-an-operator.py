#!/usr/bin/env python3
"""One crash stops no shard for good, also if no keeper ran at the time.

The only keeper and the home crash together, as on one machine, while an idle gateway runs. The keeper starts
again 5 s later, and the key must be readable within 10 s. In the control the home is started again too.
"""

import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict
from lib.membership import start_again

isolate()
with Cluster(memory="256MiB", shards=1, keepers=1) as cluster:
    assert Resp(cluster.gateway()).all([("SET", "player:7", "sword")]) == ["OK"]
    home = cluster.node_at(cluster.status()["shards"][0]["home"])
    keeper = cluster.signal(cluster.any("keeper"))
    cluster.signal(home)
    time.sleep(5)
    for node in [keeper, home] if CONTROL else [keeper]:
        start_again(cluster, node)
    start = time.monotonic()
    get = cluster.run("get", "player:7")
    took = time.monotonic() - start
verdict(
    get.stdout == b"sword", f"{took:.1f} s after the keeper's start, a get gave {get.stdout + get.stderr}"
)
