#!/usr/bin/env python3
# Marks: long
"""A resent MSET does not undo a later write, even if the stall ends just as its client times out.

A standby stalls for about as long as redis-py's timeout. The resend and the game's next SET end OK on one
thread of the gateway before another has seen the first connection close, so nothing holds the keys. The first
sending commits last. It is a race, and shows best on a busy machine. In the control the game waits for 100 ms
before its SET.
"""

import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import redis

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
TIMEOUT, GAMES = 0.15, 24


def play(game, key):
    """Returns the key if its save was sent again."""
    time.sleep(random.uniform(0.005, 0.015))
    began = time.monotonic()
    try:
        game.mset({key: "apple", f"position:{key}": "shop"})
        was_resent = time.monotonic() - began > TIMEOUT
        time.sleep(0.1 if CONTROL else 0)
        return game.set(key, "apple,sword") and was_resent and key
    except redis.RedisError:
        return None


with Cluster(memory="256MiB", shards=1) as cluster, ThreadPoolExecutor(GAMES) as pool:
    port, resent = cluster.gateway(threads=8), []
    url = f"redis://127.0.0.1:{port}"
    games = [redis.from_url(url, socket_timeout=TIMEOUT, retry_on_timeout=True) for _ in range(GAMES)]
    standby = cluster.pids[cluster.node_at(cluster.status()["shards"][0]["standbys"][0])]
    for turn in range(150):
        os.kill(standby, signal.SIGSTOP)
        saves = pool.map(play, games, [f"inventory:{turn}:{n}" for n in range(GAMES)])
        time.sleep(TIMEOUT + 0.008)
        os.kill(standby, signal.SIGCONT)
        resent += filter(None, saves)
    time.sleep(0.5)
    lost = sum(value != b"apple,sword" for value in Resp(port).all(("GET", key) for key in resent))
if not resent:
    sys.exit("no save was sent again")
verdict(not lost, f"{lost} of {len(resent)} swords that were stored after a slow save were gone")
