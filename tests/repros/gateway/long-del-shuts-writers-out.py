#!/usr/bin/env python3
"""A DEL of very many keys does not get the write of a key that it has passed refused.

There is no fault, no timeout and no close. A job deletes 600,000 sessions with one DEL, which goes key by
key. After 50 ms it holds all its keys until it ends. So a game that stores the first session again, after it
has seen it gone, gets UNAVAILABLE. In the control the job pipelines a DEL for each key.
"""

import time

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
KEYS = [f"session:{n}" for n in range(600_000)]

with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    Resp(cluster.gateway(unordered=True, timeout_ms=10_000)).all(("SET", key, "old") for key in KEYS)
    port = cluster.gateway()
    job, game = Resp(port), Resp(port)
    job.socket.settimeout(None)
    cleaner = in_background(job.all, [("DEL", key) for key in KEYS] if CONTROL else [("DEL", *KEYS)])
    until(lambda: game("GET", KEYS[0]) is None, 10, "the first key is gone")
    time.sleep(0.2)
    reply = game("SET", KEYS[0], "new")
    cleaner.join()
verdict(reply == "OK", f"a SET of a key that the DEL had already removed got {reply}")
