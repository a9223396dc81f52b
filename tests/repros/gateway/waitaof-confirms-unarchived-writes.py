#!/usr/bin/env python3
"""WAITAOF answers 1 only if all of the connection's earlier writes are on disk, as on Redis.

Items: L42, P100 and P120. A purchase writes a receipt, which is not archived, and then the item, which is.
WAITAOF follows, and then a power cut. An error from WAITAOF would be right too. In the control both keys are
archived.
"""

from lib.archived import Archived
from lib.harness import CONTROL, Resp, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.archive("inv:", *["receipt:"] * CONTROL)
    store, confirmed = Resp(cluster.gateway()), []
    for n in range(20):
        replies = store.all(
            [("SET", f"receipt:{n}", "paid"), ("SET", f"inv:{n}", "sword"), ("WAITAOF", 1, 0, 5000)]
        )
        if replies[:2] == ["OK", "OK"] and replies[2][0] == 1:
            confirmed += [f"receipt:{n}", f"inv:{n}"]
    cluster.cut_power()
    cluster.await_cold_start()
    values = Resp(cluster.gateway()).all(("GET", key) for key in confirmed)
    assert set(values) <= {b"paid", b"sword", None}, values
verdict(None not in values, f"{values.count(None)} of {len(values)} writes that WAITAOF confirmed are absent")
