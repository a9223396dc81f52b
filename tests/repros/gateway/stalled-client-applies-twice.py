#!/usr/bin/env python3
"""A write is applied once although its client's own event loop stalls for longer than its socket timeout.

The gateway answers at once. When ioredis runs again, its timer fires before it reads the replies, so it
closes and sends the writes again. It makes them before the stall, after it, all through it, or in a long
pipeline whose first replies it has read. In the control the stall is shorter than the timeout.
"""

from lib.gateway import stalling_game
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    port, twice = cluster.gateway(), {}
    for case in "before", "after", "throughout", "pipeline":
        writes = stalling_game(cluster, "127.0.0.1", port, case, 50 if CONTROL else 500)
        gold = Resp(port).all(("GET", f"{case}:{n}") for n in range(writes))
        twice[case] = sum(each != b"100" for each in gold)
    writes = stalling_game(cluster, "127.0.0.1", port, "equal", 50 if CONTROL else 500)
    twice["equal"] = int(Resp(port)("GET", "equal")) // 100 - writes
verdict(not any(twice.values()), f"the INCRBYs that did not apply exactly once were {twice}")
