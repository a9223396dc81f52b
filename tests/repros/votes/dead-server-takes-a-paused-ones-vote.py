#!/usr/bin/env python3
"""If a paused server is replaced, another crashes and the first wakes, the shard serves again by itself, also
in a group that lost a server long ago.

Promises C3 and C21. At 2+1, the first of four servers dies, and the cluster becomes whole. In the control it
is the last. Then one pauses, another restarts empty, and the first wakes, so three of four are up. The one
that is long dead used to get a vote again, in place of the paused one.
"""

import os
import signal
import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, summary, tally
from lib.racked import Racked

isolate()
KEYS, SIZE = 1000, 500
with Racked(groups="0000", code="2+1", shards=1) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    cluster.kill(dead := cluster.servers[-1 if CONTROL else 0])
    time.sleep(1)
    must(cluster, "wait", timeout_s=20)
    shard = cluster.status()["shards"][0]
    paused, home = cluster.node_at(shard["standbys"][0]), cluster.node_at(shard["home"])
    crashed = next(server for server in cluster.servers if server not in (dead, paused, home))
    os.kill(cluster.pids[paused], signal.SIGSTOP)
    time.sleep(3)
    cluster.kill(crashed), cluster.boot(crashed)
    time.sleep(1)
    os.kill(cluster.pids[paused], signal.SIGCONT)
    time.sleep(12)
    print(summary(cluster, 9))
    read = census(cluster, "get", "k", KEYS, SIZE, 3000)
verdict(set(read) == {"="}, f"12 s after the server woke: {tally(read)}")
