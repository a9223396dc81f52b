#!/usr/bin/env python3
"""A drain leaves the data safe from the loss of a rack, also in a group that such a loss would stop.

operations.md: "protection never drops". 2+2 in rack a, with three servers, and b, with two, has two blocks
of a segment in each. One server of b is drained, but not in the control. Then rack a dies. Its servers
start again empty, and the operator accepts the loss, which may take no key.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, summary, tally
from lib.racked import Racked

isolate()
KEYS, SIZE = 2000, 10_000
with Racked(racks="aaabb", voters=1, code="2+2", shards=2) as cluster:
    assert set(census(cluster, "put", "k", KEYS, SIZE)) == {"="}
    time.sleep(6)
    code = (
        None if CONTROL else cluster.tell("drain", cluster.addresses[cluster.in_rack("b")[-1]], timeout_s=30)
    )
    print(summary(cluster, 3), flush=True)
    cluster.kill(*cluster.in_rack("a"))
    time.sleep(4)
    for node in cluster.in_rack("a"):
        cluster.boot(node)
    time.sleep(2)
    cluster.tell("accept-loss", yes=True, switched_off=True, timeout_s=30)
    read = census(cluster, "get", "k", KEYS, SIZE, 5000)
verdict(set(read) == {"="}, f"drain exits {code}; after the loss of one rack: {tally(read)}")
