#!/usr/bin/env python3
"""A 3+2 group in five racks survives the loss of any two racks, also when they go one after the other.

Promises C4, C2 and B5 (deployment.md, Racks). The racks have 4, 1, 1, 1 and 1 servers, and status says that
two can be lost. A small rack loses power, and 3 s later the large one. In the control both go at once.
The large rack used to become a majority by itself, once each server had a vote.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import summary
from lib.racked import Racked

isolate()
KEYS, SIZE = 2000, 500
with Racked(racks="bcdeaaaa", code="3+2", shards=2, apart=True) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    until_puts_work = cluster.prober()
    assert until_puts_work(10) is not None and cluster.status()["can_lose"] == 2
    print(summary(cluster))
    if CONTROL:
        cluster.power_off(*cluster.in_rack("e"), *cluster.in_rack("a"))
    else:
        cluster.power_off(*cluster.in_rack("e"))
        time.sleep(3)
        print(summary(cluster))
        cluster.power_off(*cluster.in_rack("a"))
    time.sleep(2.5)
    waited = until_puts_work(20)
    print(summary(cluster, 12))
    read = cluster.run("get", "k1").returncode
verdict(
    waited is not None and read == 0,
    f"puts work again: {'not in 22 s' if waited is None else 'yes'}; a get exits with {read}",
)
