#!/usr/bin/env python3
"""A 2+2 group of four servers fails over within 10 s of losing half, while each of etcd's syncs takes 500 ms.

As etcd-on-a-slow-disk. The time varies much, so the lost half restarts, and that is done up to five times. In
the control the syncs take 1 ms.
"""

from lib.harness import CONTROL, isolate, until, verdict
from lib.racked import Racked
from lib.slow_disk import slow_etcds_syncs

isolate()
waits = []
with Racked(groups="0000", voters=1, code="2+2", shards=2, etcds=3, memory="1GiB", apart=True) as cluster:
    until_puts_work = cluster.prober()
    slow_etcds_syncs(cluster, 1 if CONTROL else 500)
    while len(waits) < 5 and max(waits, default=0) < 10:
        until(lambda: cluster.status()["whole"] and until_puts_work(5) is not None, 90, "whole")
        shard = cluster.status()["shards"][0]
        half = [cluster.node_at(address) for address in (shard["home"], shard["standbys"][0])]
        cluster.cut(half, [node for node in cluster.ips if node not in half])
        cluster.kill(*half)
        waits.append(until_puts_work(60) or 60)
        cluster.heal()
        for node in half:
            cluster.boot(node)
verdict(max(waits) < 10, "service resumed after " + ", ".join(f"{wait:.1f}" for wait in waits) + " s")
