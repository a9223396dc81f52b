#!/usr/bin/env python3
"""Three servers at 2+1 serve again within 10 s after one machine, which also runs a keeper, loses its link
to the data network.

Promises B5 and C14. The machine still reaches etcd, as over a management network. That is one fault,
and the other keeper reaches both other servers. The control has four servers. On 7f6d071,
src/upkeep/keeper.cpp:201 takes shards from a keeper only if it suspects over m more servers than the
best one does. This one suspects two and the other one, so it keeps half the shards, with one server to
put them on. It is so in any group of m + 2.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
KEYS = 200
with ByHand(servers=4 if CONTROL else 3, code="2+1", clients=1, apart=True, memory="1GiB") as cluster:
    cluster.load("put", "item:", KEYS, 1200)
    store = cluster.connect("client-0", unordered=True, threads=1, timeout_ms=1000)
    machine = [cluster.node_at(cluster.home()), "keeper-1"]
    cluster.cut(
        machine, [node for node in cluster.servers + cluster.keepers + cluster.clients if node not in machine]
    )
    start = time.monotonic()
    while (
        failed := sum(not isinstance(r, bytes) for r in store.all(("GET", f"item:{n}") for n in range(KEYS)))
    ) and time.monotonic() < start + 25:
        time.sleep(0.05)
    waited = time.monotonic() - start
verdict(
    waited < 10,
    (
        f"{waited:.0f} s after one link went down, {failed} of {KEYS} gets fail"
        if failed
        else f"service {waited:.1f} s after one link went down"
    ),
)
