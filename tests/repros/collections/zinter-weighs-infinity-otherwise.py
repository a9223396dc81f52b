#!/usr/bin/env python3
# Marks: open
"""ZINTERSTORE stores Redis's scores, also where a weight of 0 meets an infinite score.

A board is cut down to the players who are banned, with WEIGHTS 1 0, and one ban lasts until "inf". Redis 7.0
and Valkey 9.1 turn the sum into 0 if the undefined product comes from any set but the smallest. The gateway
turns only that product into 0, and so stores another score and order, which the manual does not list. In the
control the ban ends at a finite time.
"""

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

OF_REDIS = [b"bob", b"20", b"ann", b"50"] if CONTROL else [b"ann", b"0", b"bob", b"20"]
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=5000) as cluster:
    game = Resp(cluster.gateway())
    assert game("ZADD", "board", 50, "ann", 20, "bob") == 2
    assert game("ZADD", "bans", 900 if CONTROL else "inf", "ann", 700, "bob", 800, "cy") == 3
    assert game("ZINTERSTORE", "cheats", 2, "board", "bans", "WEIGHTS", 1, 0) == 2
    stored = game("ZRANGE", "cheats", 0, -1, "WITHSCORES")
verdict(stored == OF_REDIS, f"the gateway stored {stored}, where Redis stores {OF_REDIS}")
