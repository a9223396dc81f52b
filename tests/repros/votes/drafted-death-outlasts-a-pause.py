#!/usr/bin/env python3
"""While etcd is down, a server that has paused and woken counts again, so gets survive a later crash.

Promises C1 and C19. etcd falls silent, and a holder of blocks pauses for 1.5 s. Ten seconds later another
holder of blocks dies, the only server that is out. In the control the pause comes 8 s into the outage.
"""

import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, summary, tally

isolate()
with ByHand(servers=5, memory="512MiB") as cluster:
    cluster.load("put", "k", 60_000, 1000)
    time.sleep(6)
    paused, crashed = (cluster.node_at(address) for address in cluster.by_duty()[:2])
    cluster.processes["etcd-0"].send_signal(signal.SIGSTOP)
    time.sleep(8 if CONTROL else 0)
    cluster.processes[paused].send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    cluster.processes[paused].send_signal(signal.SIGCONT)
    time.sleep(10)
    print(summary(cluster, 2))
    cluster.kill(crashed)
    time.sleep(1)
    letters = census(cluster, "get", "k", 8000, 1000, 6000)
verdict(set(letters) == {"="}, tally(letters))
