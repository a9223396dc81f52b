#!/usr/bin/env python3
"""`accept-loss` with a short --timeout-s gives up the keys of silent servers.

The loss lapses --timeout-s after the list was made, so no later step may wait long for those servers. Half
of a group is silent. In the control the timeout is 20 s, and not 6 s. NO_WAIT=1 adds --no-wait.
"""

import os
import signal
import time

from lib.harness import CONTROL, isolate, verdict
from lib.racked import Racked

isolate()
with Racked("abcdef", shards=1, code="2+1") as cluster:
    cluster.run("put", "gold", 40).check_returncode()
    time.sleep(3)
    shard = cluster.status()["shards"][0]
    copies = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])]
    for server in copies + [each for each in cluster.servers if each not in copies][:1]:
        os.kill(cluster.pids[server], signal.SIGSTOP)
    time.sleep(8)
    flags = {"no_wait": True} if os.environ.get("NO_WAIT") else {}
    began = time.monotonic()
    code = cluster.tell("accept-loss", yes=True, switched_off=True, timeout_s=20 if CONTROL else 6, **flags)
    took = time.monotonic() - began
    time.sleep(10)
    put = cluster.run("put", "gold", 41).returncode
verdict(code == put == 0, f"accept-loss exited {code} after {took:.0f} s, and a put then exited {put}")
