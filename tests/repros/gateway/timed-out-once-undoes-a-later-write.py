#!/usr/bin/env python3
"""A write whose client has timed out and left does not overwrite what that client stores next.

The gateway holds the keys of such a command until it ends, but only if the guard watches it. That leaves out
ONCE, and connections with CLIENT NO-RESEND, which are the two that docs/gateway.md advises. The home stalls
until it fails over. Each game gives up on a save after 200 ms, and 50 ms later stores a purchase, which is
acknowledged. The save lands last. In the control it is a bare SET.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import redis

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()


def play(key):
    """Returns whether a purchase was stored after a save had timed out."""
    game = redis.Redis("127.0.0.1", port, socket_timeout=0.2)
    try:
        game.execute_command(*(() if CONTROL else ("ONCE", "save-1")), "SET", key, "apple")
    except redis.TimeoutError:
        time.sleep(0.05)
        return Resp(port)("SET", key, "apple,sword") == "OK"


with Cluster(memory="256MiB", shards=1) as cluster, ThreadPoolExecutor(20) as pool:
    port, bought = cluster.gateway(threads=8), []
    for turn in range(3):
        keys = [f"inventory:{turn}:{player}" for player in range(20)]
        pause(home := cluster.pids[cluster.node_at(cluster.home())])
        bought += [key for key, stored in zip(keys, pool.map(play, keys)) if stored]
        os.kill(home, signal.SIGCONT)
        cluster.wait_whole()
    lost = sum(value != b"apple,sword" for value in Resp(port).all(("GET", key) for key in bought))
if not bought:
    sys.exit("no save timed out")
verdict(not lost, f"{lost} of {len(bought)} swords that were stored after a save had timed out were gone")
