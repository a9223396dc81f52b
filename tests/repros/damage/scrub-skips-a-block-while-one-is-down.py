#!/usr/bin/env python3
"""At 4+2 with one server down, a scrub repairs the flipped bits of the others, so a second crash loses no
key.

O29 and C1. Six servers hold 4+2, and one dies, so there is nowhere to rebuild. The others have flipped bits,
each in a stripe of its own. The scrub exits with 0, and then a second server dies. In the control the scrub
runs just before the first death. With a data column missing, the walk once decoded another too, and so never
read that block.
"""

import os
import sys
import time
from collections import Counter

from lib.damage import Holder, holders, settle
from lib.harness import CONTROL, Cluster, Resp, isolate, value_of, verdict
from lib.membership import must

isolate()
values = {f"player:{n}": value_of("player", n, 4000) for n in range(15_000)}
with Cluster(servers=6, code="4+2", memory="256MiB", shards=1, silence_ms=2000) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=5000))
    store.all((("SET", key, value) for key, value in values.items()), depth=25)
    settle(cluster)
    first = holders(cluster)[0]
    damaged = [
        Holder(cluster, s["address"]) for s in cluster.status()["servers"] if s["address"] != first.address
    ]
    for server in damaged:
        server.image = os.pread(server.memory, 128 << 20, server.base)
    # A value that only one of them has lies in a stripe, and in no old log.
    having = {key: [s for s in damaged if s.has(values[key][600:632])] for key in list(values)[:9000:149]}
    # Folding shuffles the values, so two may share a stripe. They then have the same cell of their extents.
    geometry, hit, taken = cluster.status()["geometry"], [], set()
    for key, servers in having.items():
        if len(servers) != 1:
            continue
        places = servers[0].places(values[key][600:632])
        cells = {at % geometry["extent_bytes"] // geometry["cell_bytes"] for at in places}
        if cells and not cells & taken:
            hit.append((servers[0], key))
            taken |= cells
    if not hit:
        sys.exit("found no value in a stripe")
    for server, key in hit:
        server.flip(values[key][600:632])
    if CONTROL:
        print(must(cluster, "scrub", timeout_s=20))
    cluster.signal(cluster.node_at(first.address))
    time.sleep(2)
    if not CONTROL:
        print(must(cluster, "scrub", timeout_s=20))
    left = [key for server, key in hit if not server.is_sound(values[key][600:632])]
    cluster.signal(cluster.node_at(cluster.status()["shards"][0]["standbys"][-1]))
    time.sleep(2)
    got = store.all(("GET", key) for _, key in hit)
    print(Counter(reply for reply in got if not isinstance(reply, bytes)))
lost = [key for (_, key), reply in zip(hit, got) if reply != values[key]]
verdict(
    not left and not lost,
    f"the scrub left {len(left)} of {len(hit)} flipped bits, and the next crash lost {len(lost)} keys",
)
