#!/usr/bin/env python3
"""The restore after a loss brings back only lost keys, and none whose delete a surviving server still knows
of.

Items: L57, P2, P10 and P18. There are two groups. After the backup, 2,000 items are sold, and so deleted. One
group loses two servers that hold only blocks, and the operator follows docs/recovery.md. Items that answered
"absent" after accept-loss must stay absent. The control takes the backup after the sale.
"""

import os
from collections import Counter

from lib.archived import Archived
from lib.harness import CONTROL, Resp, isolate, until, verdict

isolate()
ITEMS = [f"sword:{n}{{@{n % 2}}}" for n in range(2000)]
with Archived(servers=10, groups=2, shards=2) as cluster:
    store = Resp(cluster.gateway(unordered=True))
    assert set(
        store.all(("SET", key, os.urandom(1000)) for key in ITEMS + [f"profile:{n}" for n in range(4000)])
    ) == {"OK"}
    if not CONTROL:
        cluster.must("backup", cluster.dir / "monday.backup")
    assert set(store.all(("DEL", item) for item in ITEMS)) == {1}
    if CONTROL:
        cluster.must("backup", cluster.dir / "monday.backup")
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    dead = [node for node in map(cluster.node_at, cluster.by_duty()) if node in cluster.servers[5:]][:2]
    cluster.kill(*dead)
    for node in dead:
        cluster.boot(node)
    listed = until(
        lambda: b"segment" in (out := cluster.run("accept-loss").stdout) and out, 30, "the loss is seen"
    )
    cluster.must("accept-loss", "--yes")
    absent = [item for item, value in zip(ITEMS, store.all(("GET", item) for item in ITEMS)) if value is None]
    cluster.must("restore", cluster.dir / "monday.backup", "--keep-existing", "--without-archive")
    back = Counter(
        f"shard {item[-2]}"
        for item, value in zip(absent, store.all(("GET", item) for item in absent))
        if value
    )
verdict(
    not back,
    f"of {len(absent)} sold items that were absent, {dict(back)} are back; the loss was"
    f" {listed.decode().splitlines()[1:2]}",
)
