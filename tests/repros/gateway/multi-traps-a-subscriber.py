#!/usr/bin/env python3
"""A MULTI that a subscribed connection is refused has had no effect, as on Redis.

The gateway opens the transaction all the same. It then refuses UNSUBSCRIBE as "not allowed inside a
transaction", and DISCARD and EXEC as not allowed while subscribed. So a pooled connection on which an
application has once tried a transaction cannot unsubscribe. The control tries a GET in place of the MULTI.
"""

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB") as cluster:
    redis = Resp(cluster.gateway())
    redis("SUBSCRIBE", "news")
    assert isinstance(redis("GET", "gold") if CONTROL else redis("MULTI"), Refused)
    left, stored = redis("UNSUBSCRIBE", "news"), redis("SET", "gold", 100)
verdict(stored == "OK", f"UNSUBSCRIBE answered {left}, and the next SET {stored[:40]}")
