#!/usr/bin/env python3
"""A keeper that misses one server leaves no shard unattended by yielding to one that has no room for them.

Promises B5, C14 and C18. Each keeper has descriptors for five of the eight shards, and is healthy with its
four. One then loses its link to a server that is no home or standby (not in the control), and a home dies.
That keeper used to yield all its shards, of which the other could take only one.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import summary
from lib.racked import Racked

isolate()
with Racked(groups="000000", code="2+1", shards=8, memory="1GiB", apart=True) as cluster:
    cluster.kill(*cluster.keepers)
    for keeper in cluster.keepers:
        cluster.inside[keeper] += ("prlimit", "--nofile=155")
        cluster.boot(keeper)
    time.sleep(5)
    until_puts_work = cluster.prober()
    assert until_puts_work(10) is not None and cluster.run("ok-to-stop", cluster.home()).returncode == 0
    if not CONTROL:
        cluster.cut(["keeper-0"], [cluster.node_at(cluster.by_duty()[0])])
    time.sleep(4)
    cluster.kill(cluster.node_at(cluster.status()["shards"][-1]["home"]))
    waited = until_puts_work(20)
    print(summary(cluster, 6))
verdict(
    waited is not None and waited < 10,
    ("no service 20" if waited is None else f"service {waited:.1f}") + " s after a home's death",
)
