#!/usr/bin/env python3
# Marks: open
"""A collection's pages take at most three times its entries' bytes, also after most entries have gone.

Only the size of the changes and the number of entries start a merge, and never the bytes that it would free.
So a queue of large jobs that has been drained to its last, and a hash whose values have become short, keep
all their old pages. In the control they have held only what is left.
"""

import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

ENTRIES, LARGE = 300, "." * 200_000

isolate()
with Cluster(memory="512MiB") as cluster:
    store = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    commands = [] if CONTROL else [("HSET", "replays", n, LARGE) for n in range(ENTRIES)]
    commands += [("RPUSH", "jobs", LARGE)] * (1 if CONTROL else ENTRIES)
    replies = store.all(commands, depth=1)
    time.sleep(2)
    commands = [("HSET", "replays", n, "uploaded") for n in range(ENTRIES)]
    replies += store.all(commands + [("LPOP", "jobs")] * (0 if CONTROL else ENTRIES - 1), depth=1)
    if any(isinstance(reply, Refused) for reply in replies) or store("LLEN", "jobs") != 1:
        raise SystemExit("a command failed")
    entries = len(LARGE) + 30 * ENTRIES
    end = time.monotonic() + 45
    time.sleep(5)
    while (stored := cluster.status()["live_bytes"]) > 3 * entries and time.monotonic() < end:
        time.sleep(1)
verdict(
    stored <= 3 * entries, f"entries of {entries} bytes take {stored}, {stored / entries:.0f} times as much"
)
