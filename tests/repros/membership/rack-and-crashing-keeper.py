#!/usr/bin/env python3
"""While a rack is down, a healthy keeper keeps its shards beside one that dies again at each start.

Promises B5, C14 and C18. A rack of two servers is lost, and the cluster becomes whole without it. keeper-1
then is killed 0.3 s after each start, and started again after 1 s, as the packaged unit does. In the control
it starts once. Then a home dies.
The healthy keeper used to yield to one that had yet to probe anything.
"""

import subprocess
import threading
import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import must, summary
from lib.racked import Racked

isolate()
with Racked(racks="aabbccdd", code="2+1", shards=2, apart=True) as cluster:
    until_puts_work = cluster.prober()
    cluster.kill("keeper-1")
    time.sleep(5)
    cluster.power_off(*cluster.in_rack("d"))
    time.sleep(2)
    must(cluster, "wait", timeout_s=20)
    starts, ended = 0, threading.Event()

    def supervise():
        global starts
        while not ended.is_set() and not (CONTROL and starts):
            starts += 1
            keeper = cluster.spawn(*cluster.command("keeper", name="keeper-1"), stderr=subprocess.DEVNULL)
            time.sleep(0.3)
            keeper.kill(), keeper.wait()
            ended.wait(1)

    threading.Thread(target=supervise, daemon=True).start()
    time.sleep(3)
    assert until_puts_work(10) is not None
    cluster.kill(cluster.node_at(cluster.home()))
    waited = until_puts_work(25)
    print(summary(cluster, 6))
    print((cluster.dir / "keeper-0.log").read_text().splitlines()[-1])
    ended.set()
verdict(
    waited is not None and waited < 10,
    ("no service 25" if waited is None else f"service {waited:.1f}")
    + f" s after a home's death; the other keeper was started {starts} times",
)
