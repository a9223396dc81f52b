#!/usr/bin/env python3
"""While every clock is right, a crash that the cluster survives stops no request with an id or an expiry.

Three of five servers at 2+1 die in turn, and the cluster is whole before each crash. In the control the first
two are drained once they are dead.

The first two keep their say in the time. The third keeps its vote, since a group keeps 2m+1, and so does not
count as dead. The two that are left are then neither a majority nor all of the living.
"""

import time

from lib.harness import CONTROL, Cluster, Connections, isolate, verdict
from lib.membership import must

isolate()
with Cluster(memory="256MiB", servers=5, code="2+1", shards=1) as cluster:
    store = Connections(cluster.gateway(), 4)
    assert store.all([("SET", "session", "ann", "EX", 3600)]) == ["OK"]
    for _ in range(2):
        cluster.signal(cluster.node_at(address := cluster.by_duty()[0]))
        cluster.wait_whole()
        if CONTROL:
            must(cluster, "drain", address)
    cluster.signal(cluster.node_at(cluster.by_duty()[0]))
    time.sleep(3)
    plain, *timed = store.all(
        [
            ("SET", "player", "sword"),
            ("GET", "session"),
            ("SET", "lock", "ann", "EX", 60),
            ("ONCE", "order-7", "INCRBY", "gold", 100),
        ]
    )
    assert plain == "OK", plain
verdict(timed == [b"ann", "OK", 100], f"a plain put worked, and those that need the time gave {timed}")
