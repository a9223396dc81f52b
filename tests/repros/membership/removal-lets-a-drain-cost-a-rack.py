#!/usr/bin/env python3
"""A drain never lowers protection, also if a rack dies while it runs and is then removed.

operations.md: "protection never drops". 2+1 in racks a, with two servers, and b, c and d. The drain of b has
just begun when d dies, so it waits. The operator removes d, undoes the drain if that is refused, and rack a
dies. In the control the drain is undone before the removal.
"""

import time

from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import census, must, summary, tally
from lib.racked import Racked

isolate()
KEYS, SIZE = 3000, 10_000
with Racked(racks="aabcd", code="2+1", shards=2) as cluster:
    assert set(census(cluster, "put", "k", KEYS, SIZE)) == {"="}
    time.sleep(3)
    leaving, dead = (cluster.addresses[cluster.in_rack(rack)[0]] for rack in "bd")
    must(cluster, "tune", rebuild_mib_per_s=1)
    must(cluster, "drain", leaving, no_wait=True)
    cluster.kill(*cluster.in_rack("d"))
    time.sleep(2)
    must(cluster, "tune", rebuild_mib_per_s=0)
    until(
        lambda: not any(s["holds_data"] for s in cluster.status()["servers"] if s["address"] == dead), 60, "d"
    )
    if CONTROL or cluster.tell("remove-server", dead):
        must(cluster, "drain", leaving, undo=True)
        must(cluster, "remove-server", dead)
    else:
        cluster.tell("drain", leaving, timeout_s=15)
    cluster.tell("wait", timeout_s=15)
    print(summary(cluster, 3), flush=True)
    cluster.kill(*cluster.in_rack("a"))
    time.sleep(4)
    read = census(cluster, "get", "k", KEYS, SIZE, 5000)
verdict(set(read) == {"="}, f"after the loss of one rack: {tally(read)}")
