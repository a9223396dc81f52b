#!/usr/bin/env python3
"""A flipped bit in one server and a pause of another lose no key for good, since the paused one returns with
its data.

promises.md: with more than m out, "They were only paused: everything returns", and only "what is beyond
repair" gives LOST. `Rebuilder::rebuild_parts` (src/keeper/space/rebuild.cpp) rebuilds the paused server's
block although the walk has met stripes that it cannot repair, `Rebuilder::end` replaces the block, and the
good one is swept when its server wakes. In the control the pause is as long, but under `--silence-ms`, so
nothing is rebuilt.
"""

import signal
import time
from collections import Counter

from lib.damage import holders, settle
from lib.harness import CONTROL, Cluster, Connections, Resp, isolate, value_of, verdict

isolate()
values = {f"player:{n}": value_of("player", n, 4000) for n in range(15_000)}
with Cluster(servers=6, memory="256MiB", shards=1, **({"silence_ms": 10_000} if CONTROL else {})) as cluster:
    store = Resp(port := cluster.gateway(unordered=True, threads=1, timeout_ms=5000))
    store.all((("SET", key, value) for key, value in values.items()), depth=25)
    settle(cluster)
    piece = {key: values[key][600:632] for key in list(values)[::331]}
    bad, paused = sorted(holders(cluster), key=lambda server: -sum(map(server.has, piece.values())))[:2]
    hit = [key for key in piece if bad.has(piece[key])]
    for key in hit:
        bad.flip(piece[key])
    cluster.signal(node := cluster.node_at(paused.address), signal.SIGSTOP)
    time.sleep(3)
    cluster.signal(node, signal.SIGCONT)
    time.sleep(3)
    scrub = cluster.run("scrub", timeout_s=30)
    print("scrub exits", scrub.returncode, (scrub.stdout + scrub.stderr).decode().strip()[-150:])
    got = Connections(port, len(hit)).all(("GET", key) for key in hit)
    print(Counter(reply for reply in got if not isinstance(reply, bytes)))
lost = sum(reply != values[key] for reply, key in zip(got, hit))
verdict(not lost, f"{len(hit)} flipped bits and a pause of 3 s lost {lost} of their keys")
