#!/usr/bin/env python3
"""A save that redis-py has sent again does not undo what its client stores next.

The guard lets a resent SET or MSET run, as safe to repeat, and a game sees no error. The home stalls until it
fails over. Each game saves two keys with MSET, which times out and is sent again until it ends OK, and then
stores a purchase in one of them. Each earlier sending is a transaction that goes on after its connection has
closed, in no order with later writes. It commits last, and removes the purchase. A DEL of two keys does the
same. The control saves with two SETs.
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


def play(player):
    """Returns what each inventory holds in the end, of those whose saves were sent again."""
    game = redis.from_url(
        f"redis://127.0.0.1:{port}", socket_timeout=0.25, retry_on_timeout=True, retry=Retry(NoBackoff(), 30)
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
            if CONTROL:
                game.set(inventory, "apple"), game.set(position, "shop")
            else:
                game.mset({inventory: "apple", position: "shop"})
            has_timed_out = time.monotonic() - began > 0.25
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
