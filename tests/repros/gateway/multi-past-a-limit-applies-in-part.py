#!/usr/bin/env python3
# Marks: open
"""A MULTI that passes a limit which only the gateway has applies nothing, as a script that passes it does.

There is no fault. redis-py's default pipeline replaces a leaderboard by DEL and ZADD, which Redis applies
whole. The new board has 40,000 players, and so is over the 1 MiB that a MULTI may add to a collection. The
gateway refuses the ZADD with "nothing was changed", and commits the DEL. A second MULTI takes a player's gold
and pushes 600 items of 2 KB, of which it stores only some. In the control both are within the limit.
"""

import redis

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()


def send(pipeline):
    try:
        pipeline.execute()
        return "OK"
    except redis.ResponseError as error:
        return str(error).rpartition("caused error: ")[2]


with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    game = redis.Redis("127.0.0.1", cluster.gateway(timeout_ms=10_000))
    game.zadd("board", {f"veteran:{n}": n for n in range(1000)})
    players = {f"player:{n:012}": n for n in range(10_000 if CONTROL else 40_000)}
    board_answer = send(game.pipeline().delete("board").zadd("board", players))
    board = game.zcard("board")

    game.set("gold", 100)
    purchase = game.pipeline().decrby("gold", 60)
    for _ in range(items := 300 if CONTROL else 600):
        purchase.rpush("items", "x" * 2000)
    send(purchase)
    paid, got = game.get("gold") == b"40", game.llen("items")
verdict(
    board == (len(players) if board_answer == "OK" else 1000) and got == (items if paid else 0),
    f"the board had 1000 players, its replacement got '{board_answer}', and it has {board}; "
    f"the buyer has {'' if paid else 'not '}paid, and has {got} of {items} items",
)
