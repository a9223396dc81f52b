#!/usr/bin/env python3
"""Two keepers that together have the descriptors for every shard leave none unattended.

Promises B5, C14 and C18. One has descriptors for three of the eight shards, and the other for six. In the
control each has them for five. Then the home dies.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import summary
from lib.racked import Racked

isolate()
with Racked(groups="000000", code="2+1", shards=8, memory="1GiB") as cluster:
    cluster.kill(*cluster.keepers)
    for keeper, limit in zip(cluster.keepers, (155, 155) if CONTROL else (135, 165)):
        cluster.inside[keeper] += ("prlimit", f"--nofile={limit}")
        cluster.boot(keeper)
    time.sleep(8)
    until_puts_work = cluster.prober()
    assert until_puts_work(10) is not None
    cluster.kill(cluster.node_at(cluster.status()["shards"][-1]["home"]))
    waited = until_puts_work(20)
    print(summary(cluster, 6))
verdict(
    waited is not None and waited < 10,
    ("no service 20" if waited is None else f"service {waited:.1f}") + " s after a home's death",
)
