#!/usr/bin/env python3
# Marks: test
"""A client that has asked for database 1 never reads or flushes database 0, even if it carries on after a
refusal, as ioredis and redis-cli do.
"""

import contextlib

from lib.harness import CONTROL, Cluster, Resp, verdict

keys = [f"inventory:{n}" for n in range(1000)]
with Cluster(memory="256MiB") as cluster:
    game, cache = Resp(port := cluster.gateway()), Resp(port)
    game.all(("SET", key, "sword") for key in keys)
    print("SELECT 1:", selected := cache("SELECT", 1))
    seen = None
    if selected == "OK" or not CONTROL:  # The control gives up, as node-redis does.
        with contextlib.suppress(OSError):
            seen = cache("GET", keys[0])
            print("FLUSHDB:", cache("FLUSHDB"))
    gone = game.all(("GET", key) for key in keys).count(None)
verdict(
    not gone and seen != b"sword",
    f"a client of database 1 deleted {gone} of the {len(keys)} keys of database 0",
)
