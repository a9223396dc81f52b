#!/usr/bin/env python3
"""A pipeline's writes take effect in their order and once, while servers die and a gateway is paused.

Each writer sets its keys to the number of its round, first to last, and then raises a shared counter. Readers
on another gateway get the last key and then earlier ones, which may lag only if their write got an error. In
the control nothing fails.
"""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
WRITERS, KEYS = 4, 150


def write(writer):
    game, failed, sums, unknown = Resp(own), set(), [], 0
    game("CLIENT", "NO-RESEND", "ON")
    for number in range(1, 10**9):
        sets = [("SET", f"{writer}:{key}", number) for key in range(KEYS)]
        *replies, total = game.all([*sets, ("INCR", "rounds")])
        failed |= {(key, number) for key, reply in enumerate(replies) if reply != "OK"}
        unknown += isinstance(total, Refused) and total.startswith("UNKNOWN")
        sums += [] if isinstance(total, Refused) else [int(total)]
        if time.monotonic() > end:
            return failed, sums, unknown


def read():
    game, lags, looks = Resp(other), [], 0
    while time.monotonic() < end:
        writer, keys = random.randrange(WRITERS), sorted(random.sample(range(KEYS), 2))
        later, earlier = (game("GET", f"{writer}:{key}") for key in reversed(keys))
        if isinstance(later, bytes) and not isinstance(earlier, Refused):
            looks += 1
            lags += [(writer, keys[0], int(later))] if int(earlier or 0) < int(later) else []
    return lags, looks


with Cluster(memory="256MiB", servers=7, shards=2) as cluster, ThreadPoolExecutor(WRITERS + 2) as pool:
    own = cluster.gateway(threads=4)
    gateway, other = cluster.children[-1].pid, cluster.gateway(threads=1)
    end = time.monotonic() + 12
    writers = [pool.submit(write, writer) for writer in range(WRITERS)]
    readers = [pool.submit(read) for _ in range(2)]
    for step in range(0 if CONTROL else 12):
        time.sleep(0.6)
        if step in (2, 10) and cluster.status()["whole"]:
            os.kill(cluster.pids[cluster.node_at(cluster.home())], signal.SIGKILL)
        else:
            pause(gateway), time.sleep(0.3), os.kill(gateway, signal.SIGCONT)
    written, seen = [each.result() for each in writers], [each.result() for each in readers]
    total = int(Resp(other)("GET", "rounds"))

lags = [lag for lags, _ in seen for lag in lags if lag[1:] not in written[lag[0]][0]]
sums = [each for _, sums, _ in written for each in sums]
is_counted = len(set(sums)) == len(sums) <= total <= len(sums) + sum(unknown for *_, unknown in written)
looks = sum(looks for _, looks in seen)
verdict(
    not lags and is_counted,
    f"{len(lags)} of {looks} looks were out of order; {len(sums)} rounds made {total}",
)
