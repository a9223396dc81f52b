#!/usr/bin/env python3
"""While a loss is open, `restore --prefix` brings back archived collections that have pages.

Promises: P133, P135, P62. Ann's lists had pages before they were archived. Two servers that hold only blocks
crash, and the operator accepts the loss. Ahead of the whole restore, her keys are taken from the archive. In
the control the lists are made after `tessera archive`, and so have no pages.
"""

import os
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, Resp, isolate, verdict

isolate()
LISTS, ITEMS = [f"inventory:ann:{n}" for n in range(8)], [os.urandom(100) for _ in range(2000)]
with Archived(shards=2) as cluster:
    if CONTROL:
        cluster.archive("inventory:")
    store = Resp(cluster.gateway())
    store.all(("RPUSH", key, *ITEMS) for key in LISTS)
    cluster.fill("filler:", 4000, 1000)
    time.sleep(2)
    cluster.archive("inventory:")
    cluster.must("sync", LISTS[0])
    cluster.lose_blocks()
    began = time.monotonic()
    done = cluster.run("restore", *ARCHIVERS.values(), "--prefix=inventory:ann:", "--overwrite")
    took = time.monotonic() - began
    back = Resp(cluster.gateway()).all(("LRANGE", key, 0, -1) for key in LISTS).count(ITEMS)
verdict(
    done.returncode == 0 and back == len(LISTS),
    f"after {took:.0f} s the restore exited with {done.returncode} and said {done.stderr[-200:]}; {back} of 8"
    " lists are back",
)
