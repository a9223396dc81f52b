#!/usr/bin/env python3
"""A scrub that exits with 0 while a server is drained leaves no damage behind, so one crash then loses no
key.

promises.md: damage counts as a loss "until it is repaired, which a read or `tessera scrub` sets off". A drain
copies a block without checking it (`Rebuilder::copy_parts`, src/keeper/space/rebuild.cpp), beside the scrub
and with no lock in common. The scrub mends the old block (`SegmentWalk::mend`), but not the part that has
been copied already, and `Rebuilder::end` then puts the damaged copy in its place. In the control the scrub
comes just before the drain.
"""

import os
import time
from collections import Counter

from lib.damage import Holder, holders, settle
from lib.harness import CONTROL, Cluster, Resp, isolate, value_of, verdict
from lib.membership import must

isolate()
values = {f"player:{n}": value_of("player", n, 4000) for n in range(15_000)}
with Cluster(servers=6, memory="256MiB", shards=1, silence_ms=2000, rebuild_mib_per_s=2) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=5000))
    store.all((("SET", key, value) for key, value in values.items()), depth=25)
    settle(cluster)
    piece = {key: values[key][600:632] for key in list(values)[::61]}
    bad = max(holders(cluster), key=lambda server: sum(map(server.has, piece.values())))
    hit = [key for key in piece if bad.has(piece[key])]
    for key in hit:
        bad.flip(piece[key])
    if CONTROL:
        print(must(cluster, "scrub", timeout_s=20))
    must(cluster, "drain", bad.address, no_wait=True)
    if not CONTROL:
        time.sleep(1.2)
        print(must(cluster, "scrub", timeout_s=20))
    must(cluster, "drain", bad.address, timeout_s=60)
    must(cluster, "remove-server", bad.address)
    cluster.signal(cluster.node_at(bad.address))
    must(cluster, "tune", rebuild_mib_per_s=0), must(cluster, "wait", timeout_s=30)
    status = cluster.status()
    rest = [Holder(cluster, s["address"]) for s in status["servers"]]
    for server in rest:
        server.image = os.pread(server.memory, 128 << 20, server.base)
    left = {key: s for key in hit for s in rest if s.has(bytes([piece[key][0] ^ 1]) + piece[key][1:])}
    # One crash, of a server without damage.
    shard = status["shards"][0]
    victim = next(
        s
        for a in (*shard["standbys"], shard["home"])
        for s in rest
        if s.address == a and s not in left.values()
    )
    cluster.signal(cluster.node_at(victim.address))
    time.sleep(3)
    got = store.all(("GET", key) for key in values)
    print("whole before the crash:", status["whole"], Counter(r for r in got if not isinstance(r, bytes)))
lost = [key for key, reply in zip(values, got) if reply != values[key]]
verdict(
    not left and not lost,
    f"{len(left)} of {len(hit)} flipped bits outlived the scrub, and one crash lost {len(lost)} keys",
)
