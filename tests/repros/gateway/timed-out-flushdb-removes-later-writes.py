#!/usr/bin/env python3
"""Once the gateway has seen a FLUSHDB's connection close, that flush removes nothing that is stored later.

There is no fault. A FLUSHDB of many keys outlasts redis-py's timeout, which closes the connection and does
not send it again. The client pauses, and then stores keys. The flush holds none of its keys, so it goes on to
delete what has since been confirmed and read back. In the control the client has no timeout.
"""

import contextlib
import time

import redis

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()

with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    cluster.fill("old:", 500_000, 20)
    port = cluster.gateway()
    with contextlib.suppress(redis.TimeoutError):
        redis.Redis("127.0.0.1", port, socket_timeout=None if CONTROL else 0.25).flushdb()
    time.sleep(0.2)
    game = Resp(port)
    keys = (f"inventory:{n}" for n in range(50))
    stored = [key for key in keys if game("SET", key, "sword") == "OK" and game("GET", key) == b"sword"]
    until(lambda: game("DBSIZE") <= len(stored), 120, "the flush has ended")
    lost = sum(game("GET", key) is None for key in stored)
verdict(
    not lost,
    f"{lost} of {len(stored)} keys that were stored after the flush's connection had closed were gone",
)
