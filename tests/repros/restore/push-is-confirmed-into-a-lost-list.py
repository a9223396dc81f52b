#!/usr/bin/env python3
"""A push that is confirmed after a loss, with no later fault, is not discarded by the restore.

Items: A2, L13, C3 and P10. A list of 20,000 entries is made after the backup. Two servers that hold only
blocks crash and restart. The application goes on, as docs/recovery.md allows, and pushes 20 purchases. The
operator then accepts the loss and restores. A refusal of the pushes would be right too. In the control the
list is small.
"""

import os
import time

from lib.archived import Archived
from lib.harness import CONTROL, Refused, Resp, isolate, until, verdict

isolate()
with Archived(servers=5, shards=1) as cluster:
    store = Resp(cluster.gateway(threads=1))
    store("SET", "profile", "ann")
    cluster.must("backup", cluster.dir / "monday.backup")
    for _ in range(200):
        entries = [os.urandom(100) for _ in range(100)]
        reply = store("SET", entries[0], b"".join(entries)) if CONTROL else store("RPUSH", "orders", *entries)
        assert not isinstance(reply, Refused), reply
    time.sleep(3)
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    store("RPUSH", "orders", "before")
    nodes = [cluster.node_at(address) for address in cluster.by_duty()[:2]]
    cluster.kill(*nodes)
    for node in nodes:
        cluster.boot(node)
    until(lambda: b"segment" in cluster.run("accept-loss").stdout, 30, "the loss is seen")
    confirmed = [
        b"order %d" % n for n in range(20) if isinstance(store("RPUSH", "orders", b"order %d" % n), int)
    ]
    cluster.must("accept-loss", "--yes")
    cluster.must(
        "restore", cluster.dir / "monday.backup", "--keep-existing", "--without-archive", "--allow-torn"
    )
    found = Resp(cluster.gateway())("LRANGE", "orders", -30, -1)
    assert isinstance(found, list), found
gone = set(confirmed) - set(found)
verdict(
    not gone,
    f"{len(confirmed)} of 20 pushes were confirmed after the loss was known, and {len(gone)} of them are"
    " gone",
)
