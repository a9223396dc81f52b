#!/usr/bin/env python3
"""A save that redis-py has sent again does not undo what its client stores next, whatever its timeout.

The home stalls until it fails over. Each game saves two keys with MSET, which times out after 80 ms and is
sent again until it ends OK, and then stores a purchase in one of them. The gateway holds a command's keys
only if its client has left after 100 ms or more. So an earlier sending commits last, and removes the
purchase, although the game has seen no error. In the control the timeout is 250 ms.
"""

import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
done = threading.Event()
TIMEOUT = 0.25 if CONTROL else 0.08


def play(player):
    """Returns what each inventory holds in the end, of those whose saves were sent again."""
    game = redis.from_url(
        f"redis://127.0.0.1:{port}",
        socket_timeout=TIMEOUT,
        retry_on_timeout=True,
        retry=Retry(NoBackoff(), 99),
    )
    resent, turn = [], 0
    while not done.wait(0.05):
        turn += 1
        inventory, position, began = (
            f"inventory:{player}:{turn}",
            f"position:{player}:{turn}",
            time.monotonic(),
        )
        try:
            game.mset({inventory: "apple", position: "shop"})
            has_timed_out = time.monotonic() - began > TIMEOUT
            game.set(inventory, "apple,sword")
        except redis.RedisError:
            continue
        resent += [inventory] * has_timed_out
    time.sleep(1)
    return [game.get(inventory) for inventory in resent]


with Cluster(memory="256MiB", shards=4) as cluster, ThreadPoolExecutor(40) as pool:
    port = cluster.gateway(threads=8)
    games = [pool.submit(play, player) for player in range(40)]
    try:
        for _ in range(5):
            home = cluster.pids[cluster.node_at(cluster.home())]
            os.kill(home, signal.SIGSTOP), time.sleep(1.5), os.kill(home, signal.SIGCONT)
            cluster.wait_whole()
    finally:
        done.set()
    inventories = [each for game in games for each in game.result()]
if not inventories:
    sys.exit("no save was sent again")
lost = len(inventories) - inventories.count(b"apple,sword")
verdict(not lost, f"{lost} of {len(inventories)} swords that were stored after a resent save were gone")
