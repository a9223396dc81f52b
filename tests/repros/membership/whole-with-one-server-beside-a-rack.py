#!/usr/bin/env python3
"""A cluster that says that it can lose a rack goes on serving without any one of them.

Promises B5, C4 and O15. 1+1 in racks a, with two servers, and b and c, with one each. The server of c is
drained and stopped, if `drain` agrees. In the control it stays. Then rack a dies, if status allows that.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import summary
from lib.racked import Racked

isolate()
with Racked(racks="aabc", code="1+1", shards=2) as cluster:
    until_puts_work = cluster.prober()
    (leaving,) = cluster.in_rack("c")
    if not CONTROL and cluster.tell("drain", cluster.addresses[leaving], timeout_s=20) == 0:
        cluster.tell("remove-server", cluster.addresses[leaving])
        cluster.kill(leaving)
    time.sleep(2)
    print(summary(cluster, 2), flush=True)
    can_lose = cluster.status()["can_lose"]
    if can_lose > 0:
        cluster.kill(*cluster.in_rack("a"))
    waited = until_puts_work(15)
verdict(
    waited is not None and waited < 10,
    f"can_lose is {can_lose}; "
    + ("no service for 15 s" if waited is None else f"service after {waited:.1f} s"),
)
