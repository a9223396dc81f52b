#!/usr/bin/env python3
# Marks: open
"""A slow script holds up only the connections of its own thread, also if they share a key with the others.

There is no fault, and no connection closes. A read-only analyst runs six EVAL_RO of a second each, without
keys, on a gateway of four threads. Eight game connections, two on each thread, SET one key every few
milliseconds. A write of the analyst's thread keeps its place in the key's line while that thread runs the
scripts, so the writers of all other threads wait behind it, and are refused. In the control each game has a
key of its own.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

GAMES, THREADS = 8, 4
REPORT = "local began = os.clock() while os.clock() < began + 1 do end return 1"

isolate()


def play(number):
    longest, refusals = 0, 0
    while not has_ended:
        began = time.monotonic()
        refusals += isinstance(games[number]("SET", f"last-kill:{number * CONTROL}", number), Refused)
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.001)
    return longest, refusals


with Cluster(memory="256MiB", silence_ms=3000) as cluster, ThreadPoolExecutor(GAMES) as pool:
    port = cluster.gateway(threads=THREADS)
    time.sleep(0.5)
    analyst, games, has_ended = Resp(port), [Resp(port) for _ in range(GAMES)], False
    for each in analyst, *games:
        each.socket.settimeout(60)
    playing = pool.map(play, range(GAMES))
    time.sleep(0.5)
    answers = [analyst("EVAL_RO", REPORT, 0) for _ in range(6)]
    has_ended = True
    results = list(playing)
    assert answers == [1] * 6, answers
held = sum(longest > 0.8 for longest, _ in results)
verdict(
    held <= GAMES // THREADS,
    f"{held} of {GAMES} connections waited over 0.8 s for a SET, of which {GAMES // THREADS} share"
    f" the script's thread; refusals by connection: {[refusals for _, refusals in results]}",
)
