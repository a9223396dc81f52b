#!/usr/bin/env python3
# Marks: open
"""A RENAME of a sound large list onto one that has lost a page replaces it, as a put or a delete would.

It answers "lost", because the write is checked against the pages that it is about to drop. In the control the
sound list is short.
"""

import time

from lib.archived import Archived, beside
from lib.harness import CONTROL, Resp, isolate, verdict

BATCH, LOGS = ("." * 1000,) * 100, [f"log:{n}" for n in range(20)]

isolate()
with Archived(shards=2, servers=7) as cluster:
    cluster.archive("other:")
    store = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    store.all([("RPUSH", log, *BATCH) for log in LOGS] * 50, depth=1)
    cluster.lose_blocks()
    cluster.must("restore", "--finish", "--without-backup", *beside())
    store = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    damaged = [log for log in LOGS if store("LLEN", log) == 5000 and store("LPOS", log, "none") is not None]
    if not damaged:
        raise SystemExit("no list has lost only pages")
    length = store.all([("RPUSH", "rebuilt", *BATCH)] * (2 if CONTROL else 20), depth=1)[-1]
    time.sleep(1)
    reply, found = store("RENAME", "rebuilt", damaged[0]), store("LLEN", damaged[0])
verdict((reply, found) == ("OK", length), f"RENAME answered {reply}")
