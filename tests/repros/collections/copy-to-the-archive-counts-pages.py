#!/usr/bin/env python3
# Marks: open
"""A leaderboard of 600 KB can be copied to an archived key, which may hold 1 MiB.

COPY goes by the bytes of its pages, which hold each member twice. The control copies it with ZRANGESTORE.
"""

import time

from lib.archived import Archived
from lib.harness import CONTROL, Resp, isolate, verdict

PLAYERS = 24_000

isolate()
with Archived(shards=2) as cluster:
    cluster.archive("final:")
    store = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    for at in range(0, PLAYERS, 1000):
        if (
            store("ZADD", "board", *(word for n in range(at, at + 1000) for word in (n, f"player:{n:07}")))
            != 1000
        ):
            raise SystemExit("the board did not load")
    time.sleep(1)
    reply = store("ZRANGESTORE", "final:1", "board", 0, -1) if CONTROL else store("COPY", "board", "final:1")
    copied = store("ZCARD", "final:1")
verdict(copied == PLAYERS, f"it answered {reply}, and copied {copied} of {PLAYERS}")
