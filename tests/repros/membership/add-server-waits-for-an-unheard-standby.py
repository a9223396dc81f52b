#!/usr/bin/env python3
"""`add-server` returns once its server has joined, also while a shard waits for a standby that keepers miss.

In the control the standby is paused, so that it answers nobody.
"""

import os
import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand(apart=True, shards=1) as cluster:
    cluster.run("put", "gold", 40).check_returncode()
    time.sleep(3)
    shard = cluster.status()["shards"][0]
    home, standby = cluster.node_at(shard["home"]), cluster.node_at(shard["standbys"][0])
    CONTROL and os.kill(cluster.pids[standby], signal.SIGSTOP)
    cluster.cut(cluster.keepers, [standby])
    cluster.kill(home)
    time.sleep(5)
    _, address = cluster.extra_server("10.88.1.1:7100")
    began = time.monotonic()
    added = cluster.run("add-server", address, timeout_s=20)
    took = time.monotonic() - began
    print(cluster.run("status").stdout.decode())
verdict(
    added.returncode == 0, f"add-server exits {added.returncode} after {took:.1f} s: {added.stderr[-200:]!r}"
)
