#!/usr/bin/env python3
# Marks: open
"""A game that polls 30 times a second can write a large leaderboard which others write 1,000 times a second.

Its servers are 2 ms away. A write that lacks a page gives up its turn, fetches the page and reads the key
again. By then that names a newer level, so it never ends. In the control the board is small, and has no
pages.
"""

import multiprocessing
import random
import sys
import time

from lib.byhand import ByHand
from lib.harness import CHECKOUT, CONTROL, Resp, isolate_with_package, verdict
from lib.narrow import Narrow

PLAYERS, RATE, ROUND_TRIP_MS = 200 if CONTROL else 100_000, 1000, 2
GAME = """
import json, sys, time
sys.path.insert(0, sys.argv[1])
import tessera

ends = []
with tessera.PolledClient() as client:
    for n in range(3):
        began = time.monotonic()
        client.command("zincrby", "board", 1, f"player:{n:012}")
        while not (ended := list(client.poll())):
            time.sleep(1 / 30)
        try:
            ended[0].result()
            ends.append(["ok", round(time.monotonic() - began, 2)])
        except tessera.Error as error:
            ends.append([error.status.name, round(time.monotonic() - began, 2)])
print(json.dumps(ends))
"""


def player(number: int) -> str:
    return f"player:{number:012}"


def keep_scoring(port: int) -> None:
    store, began = Resp(port), time.monotonic()
    for count in range(5, 60 * RATE, 5):
        store.all(
            ("ZINCRBY", "board", random.randrange(99), player(random.randrange(PLAYERS))) for _ in range(5)
        )
        time.sleep(max(0, began + count / RATE - time.monotonic()))


isolate_with_package()
with ByHand(apart=True, clients=1, shards=2) as cluster:
    Narrow.lengthen(cluster, "client-0", ROUND_TRIP_MS)
    port = cluster.gateway(threads=1)
    loader = Resp(port)
    for at in range(0, PLAYERS, 200):
        if loader("ZADD", "board", *(word for n in range(at, at + 200) for word in (n, player(n)))) != 200:
            raise SystemExit("the board did not load")
    scorer = multiprocessing.Process(target=keep_scoring, args=(port,), daemon=True)
    scorer.start()
    time.sleep(1)
    ends = cluster.output(*cluster.inside["client-0"], sys.executable, "-B", "-c", GAME, CHECKOUT / "python")
    scorer.kill()
verdict(all(status == "ok" for status, _ in ends), f"its increments ended, with their seconds, as {ends}")
