#!/usr/bin/env python3
"""A MULTI on one key that redis-py has sent again does not undo what its client stores next.

The guard lets a resent MULTI of SET and EXPIRE run, as safe to repeat, and a game sees no error. The home
stalls until it fails over. The first sending times out, so its key is held back. Later sendings wait for that
in the gateway, and go on waiting after their connections have closed. One of them may run only after the last
has ended OK and the game has stored a purchase, which it then removes. The control saves with SET EX, whose
waiting sendings never begin.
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
        f"redis://127.0.0.1:{port}", socket_timeout=0.15, retry_on_timeout=True, retry=Retry(NoBackoff(), 30)
    )
    resent, turn = [], 0
    while not done.wait(0.05):
        turn += 1
        inventory, began = f"inventory:{player}:{turn}", time.monotonic()
        try:
            if CONTROL:
                game.set(inventory, "apple", ex=3600)
            else:
                game.pipeline().set(inventory, "apple").expire(inventory, 3600).execute()
            has_timed_out = time.monotonic() - began > 0.15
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
