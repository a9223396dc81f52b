#!/usr/bin/env python3
"""An orderly restart of a gateway applies each write of a pipeline once.

docs/gateway.md#closing-and-stopping: a gateway that stops "serves each client until that pauses", because a
client whose pipeline ends in a closed connection sends all of it again. After half of its timeout it takes
10 ms of silence for a pause. redis-py sends a pipeline in pieces of 6 kB, and between them it waits that long
for its interpreter if other threads compute. The gateway runs the first piece and closes, and its Retry sends
everything to the next gateway. In the control there is no restart.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.backoff import ConstantBackoff
from redis.retry import Retry

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()

done = threading.Event()


def compute():
    while not done.is_set():
        sum(range(100))


def play(player):
    """Returns how many more rewards the player has than were given."""
    game = redis.Redis("127.0.0.1", port)

    def reward():
        tick = game.pipeline(transaction=False).incr(f"gold:{player}")
        for match in range(5):
            tick.set(f"match:{player}:{match}", b"m" * 3000)
        return tick.execute(raise_on_error=False)[0]

    rewards, retry = 0, Retry(ConstantBackoff(0.05), 100)
    while not done.is_set():
        rewards += isinstance(retry.call_with_retry(reward, lambda _: None), int)
    return int(game.get(f"gold:{player}")) - rewards


with Cluster(memory="256MiB") as cluster, ThreadPoolExecutor(12) as pool:
    port = cluster.gateway()
    games = [pool.submit(play, n) for n in range(8)]
    pool.submit(compute), pool.submit(compute)
    try:
        for _ in range(0 if CONTROL else 4):
            time.sleep(1.5)
            cluster.children[-1].terminate()
            time.sleep(0.05)
            cluster.start("gateway", port=port)
            until(lambda: Resp(port)("PING") == "PONG", 10, "the next gateway answers")
        time.sleep(6 if CONTROL else 2)
    finally:
        done.set()
    surplus = [game.result() for game in games]
verdict(not any(surplus), f"the players' gold exceeds their rewards by {surplus}")
