#!/usr/bin/env python3
"""A cluster that has held 600,000 tiny keys, and has been emptied, has nine tenths of its usable bytes
again within 10 s.

The control has 30,000. On 7f6d071, src/upkeep/indexer.cpp:47 adds levels to the index, and nothing
takes one away.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
with Cluster(servers=4, code="2+1", memory="96MiB", shards=1, silence_ms=2000) as cluster:
    before = until(lambda: cluster.status()["usable_bytes"], 10, "the room is known")
    stored = cluster.load("put", "seen:", 30_000 if CONTROL else 600_000, 8)
    store = Resp(cluster.gateway(unordered=True, timeout_ms=10_000))
    store.socket.settimeout(60)
    if (reply := store("FLUSHALL")) != "OK":
        sys.exit(f"FLUSHALL failed: {reply}")
    until(lambda: cluster.status()["keys"] == 0, 15, "no key is left")
    end = time.monotonic() + 10
    while (after := cluster.status()["usable_bytes"]) < 0.9 * before and time.monotonic() < end:
        time.sleep(0.5)
verdict(
    after >= 0.9 * before,
    (
        f"{before >> 20} MiB were usable at first, and {after >> 20} MiB after {stored['stored']} keys were"
        " stored and deleted"
    ),
)
