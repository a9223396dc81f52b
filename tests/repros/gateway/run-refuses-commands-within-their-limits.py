#!/usr/bin/env python3
"""Pipelined commands that are each within the limits are all applied, as they are when sent one at a time.

There is no fault and no MULTI. A job drops three old days from a leaderboard, with one ZREMRANGEBYSCORE of
9,000 players for each, and notes its progress. It uses redis-py's pipeline(transaction=False). The gateway
commits the nine commands as one run, in which they share the 1 MiB that one command may change of a
collection. So the second and third removal get an ERR, and the commands behind them are applied. In the
control the same commands go one at a time.
"""

import time

import redis

from lib.harness import CONTROL, Cluster, isolate, verdict

DAYS, PLAYERS = 14, 9000

isolate()
with Cluster(memory="512MiB", silence_ms=3000) as cluster:
    game = redis.Redis("127.0.0.1", cluster.gateway(threads=1, timeout_ms=10_000))
    for day in range(DAYS):
        game.zadd("board", {f"player:{day:06}:{n:05}": day for n in range(PLAYERS)})
    replies = []
    for first in range(0, 12, 3):
        time.sleep(3)  # The pages are merged, and a run that was slow is forgotten.
        game.zrange("board", 0, -1)  # The gateway has the pages.
        pipeline = game.pipeline(transaction=False)
        for day in range(first, first + 3):
            pipeline.zremrangebyscore("board", day, day).set("cleaned", day).incr("days-dropped")
            if CONTROL or day == first + 2:
                replies += pipeline.execute(raise_on_error=False)[::3]
    left = game.zcard("board")
refused = [str(reply) for reply in replies if reply != PLAYERS]
assert all("1 MiB" in error for error in refused), refused
verdict(
    not refused,
    f"{len(refused)} of {len(replies)} removals were refused, and {left} players are left where "
    f"{2 * PLAYERS} should be{': ' + refused[0] if refused else ''}",
)
