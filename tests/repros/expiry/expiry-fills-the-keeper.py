#!/usr/bin/env python3
"""A keeper stays under 500 MiB while 2 GB of values expire, whatever their size.

Promises: C54 (no process grows without bound), C18 (keepers hold no state). The trigger is plain use:
512 values of 3.9 MB in one shard, which expire together. The control stores the same bytes as values of
20 kB.

The reaper deletes a key by getting it, and limits its gets to 512 for each shard, not to a number of
bytes (src/upkeep/reaper.cpp:82). Each holds the whole value, for part of the time twice. So the limit
is over 2 GiB for each shard that the keeper has.
"""

import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

SIZE, LIFE = 20_000 if CONTROL else 3_900_000, 20


def peak_mib():
    lines = (
        line
        for keeper in cluster.keepers
        for line in open(f"/proc/{cluster.pids[keeper]}/status")
        if line.startswith("VmHWM")
    )
    return max(int(line.split()[1]) >> 10 for line in lines)


isolate()
with ByHand(memory="1GiB", shards=1) as cluster:
    cluster.load("get", "none", 1, 1)
    expiry = time.time() + LIFE
    if (
        cluster.load("put", "replay:", 2_000_000_000 // SIZE, SIZE, int(expiry * 1000))["failure"]
        or time.time() > expiry
    ):
        sys.exit("the values were not stored in time")
    time.sleep(max(expiry - time.time() - 1, 0))
    before = peak_mib()
    until(lambda: not cluster.status()["keys"], 50, "the expired values are freed")
    after = peak_mib()
verdict(
    after < 500,
    f"a keeper's peak was {before} MiB while the values were written, and {after} MiB while they expired",
)
