#!/usr/bin/env python3
"""A drain for which there is room is accepted, also while a dead server that has been replaced is listed.

add-server sets such a server's memory_bytes to 0. In the control it is removed before the drain.
"""

import os
import signal
import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import must
from lib.racked import Racked

isolate()
with Racked("abcdefg", memory="256MiB", code="4+1", shards=4, spares=1) as cluster:
    count = cluster.status()["usable_bytes"] * 72 // 100 // 8000
    assert any(cluster.load("put", "k", count, 8000)["stored"] == count for _ in range(3))
    dead, spare = cluster.servers[-1], cluster.spares[0]
    time.sleep(4), cluster.kill(dead), cluster.boot(spare), time.sleep(4)
    must(cluster, "add-server", cluster.addresses[spare], rack="g", timeout_s=60)
    must(cluster, "wait", timeout_s=60)
    if CONTROL:
        must(cluster, "remove-server", cluster.addresses[dead], timeout_s=60)
    time.sleep(4)
    for keeper in cluster.keepers:  # So that each drain is judged in the same state.
        os.kill(cluster.pids[keeper], signal.SIGSTOP)
    for server in cluster.servers[:-1]:
        if code := cluster.tell("drain", cluster.addresses[server], no_wait=True):
            break
        must(cluster, "drain", cluster.addresses[server], undo=True, no_wait=True)
verdict(code == 0, f"the drain of {server} exited {code}")
