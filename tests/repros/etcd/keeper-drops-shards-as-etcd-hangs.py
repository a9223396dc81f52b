#!/usr/bin/env python3
"""While etcd is down, a running keeper keeps its shards, so servers fail over.

etcd falls silent. Before the keepers have noticed, one of them pauses for 2 s. A home crashes later, when all
keepers are running, and its keys must be readable within 10 s. In the control the pause comes 6 s later.
With --restart no keeper pauses: one was restarted 5 s before etcd fell silent, or 12 s in the control.

A keeper ended its workers as soon as their shards fell to another keeper, unless it had already noticed that
etcd was gone, which takes 4 s. Nobody could then claim those shards until etcd was back.
"""

import signal
import sys
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
with Cluster(memory="256MiB") as cluster:
    cluster.fill("player:", 1000, 100)
    time.sleep(8)
    home = cluster.node_at(cluster.home())
    if "--restart" in sys.argv:
        cluster.signal("keeper-1", signal.SIGTERM)
        time.sleep(2)
        cluster.run("start", "keeper-1", dir=cluster.dir).check_returncode()
        time.sleep(12 if CONTROL else 5)
        cluster.signal("etcd", signal.SIGSTOP)
    else:
        cluster.signal("etcd", signal.SIGSTOP)
        time.sleep(6 if CONTROL else 0)
        cluster.signal("keeper-1", signal.SIGSTOP)
        time.sleep(2)
        cluster.signal("keeper-1", signal.SIGCONT)
    time.sleep(8)
    cluster.signal(home)
    read = cluster.load("get", "player:", 1000, 100)
    cluster.signal("etcd", signal.SIGCONT)
verdict(
    read["not_right"] == 0,
    f"with both keepers running, {read['not_right']} of {read['asked']} gets failed 10 s after a crash",
)
