#!/usr/bin/env python3
# Marks: test
"""A FLUSHDB that redis-py has sent again does not remove what its client stores next.

A home stalls until it fails over, so redis-py times out and sends it again until one sending ends OK.
The earlier sendings go on after their connections have closed, and hold back nothing. They delete keys that
the client has stored since, with no error anywhere. In the control the client has no timeout.
"""

import os
import signal

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()

with Cluster(memory="256MiB", shards=4) as cluster:
    port = cluster.gateway(threads=4)
    game = redis.from_url(
        f"redis://127.0.0.1:{port}",
        socket_timeout=None if CONTROL else 0.25,
        retry_on_timeout=True,
        retry=Retry(NoBackoff(), 30),
    )
    lost = stored = 0
    for _ in range(8):
        keys = [f"inventory:{n}" for n in range(300)]
        Resp(port).all(("SET", key, "old") for key in keys)
        pause(home := cluster.pids[cluster.node_at(cluster.home())])
        game.flushdb()
        stored += sum(game.set(key, "sword") for key in keys)
        os.kill(home, signal.SIGCONT)
        cluster.wait_whole()
        lost += sum(game.get(key) is None for key in keys)
verdict(not lost, f"{lost} of {stored} keys that were stored after a FLUSHDB had ended OK were gone")
