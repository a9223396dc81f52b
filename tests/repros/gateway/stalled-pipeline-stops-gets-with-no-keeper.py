#!/usr/bin/env python3
"""While no keeper runs, a pipeline that keeps timing out stops no gets of the keys behind its first.

The gateway holds back all commands on the keys of a write whose client has left. A run of pipelined writes
has up to 128 keys, so it must have given up by then. In the control the client waits for its errors.
"""

import contextlib
import os
import signal
import time

import redis

from lib.gateway import in_background, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
KEYS = [f"player:{number}" for number in range(64)]


def save():
    game = redis.Redis("127.0.0.1", port, socket_timeout=None if CONTROL else 0.5)
    while time.monotonic() < end:
        pipeline = game.pipeline(transaction=False)
        for key in [f"first:{time.monotonic()}", *KEYS]:
            pipeline.set(key, "new")
        with contextlib.suppress(redis.RedisError):
            pipeline.execute()


with Cluster(memory="256MiB", shards=1) as cluster:
    reader = Resp(port := cluster.gateway(threads=1))
    reader.all(("SET", key, "old") for key in KEYS)
    pause(*(keepers := [pid for node, pid in cluster.pids.items() if node.startswith("keeper")]))
    for _ in range(20):
        reader("GET", "motd"), time.sleep(0.25)
    end, replies, slowest = time.monotonic() + 6, [], 0.0
    saver = in_background(save)
    while (began := time.monotonic()) < end:
        replies += reader.all(("GET", key) for key in KEYS)
        slowest = max(slowest, time.monotonic() - began)
        time.sleep(0.05)
    for pid in keepers:
        os.kill(pid, signal.SIGCONT)
    saver.join()
wrong = [reply for reply in replies if reply != b"old"]
verdict(
    not wrong and slowest < 1,
    f"{len(wrong)} of {len(replies)} GETs failed, and the slowest took {slowest:.2f} s {wrong[:1]}",
)
