#!/usr/bin/env python3
# Marks: open
"""A ZUNION of more than 16 boards of one size adds each player's scores in the order of its keys, as Redis
does.

The gateway sorts the boards by size with a sort that is not stable. So the sums of a month's 30 boards round
otherwise in their last digits. In the control there are 16 boards.
"""

import functools
import operator

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

DAYS, PLAYERS = range(16 if CONTROL else 30), range(50)


def score(day, player):
    return (day * 37 + player * 11) % 101 / 10


isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=5000) as cluster:
    game = Resp(cluster.gateway())
    for day in DAYS:
        assert game("ZADD", f"day:{day}", *(word for p in PLAYERS for word in (score(day, p), p))) == 50
    month = game("ZUNION", len(DAYS), *(f"day:{day}" for day in DAYS), "WITHSCORES")
got = {int(player): float(total) for player, total in zip(month[::2], month[1::2])}
wanted = {p: functools.reduce(operator.add, (score(day, p) for day in DAYS)) for p in PLAYERS}
other = [(got[p], wanted[p]) for p in PLAYERS if got[p] != wanted[p]]
verdict(not other, f"{len(other)} of 50 sums over {len(DAYS)} boards differ from Redis's {other[:1]}")
