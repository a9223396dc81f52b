#!/usr/bin/env python3
"""Servers fail over without etcd, also if it was back only for a moment between two outages.

A server restarts just before that moment. In the control, etcd is back for 8 s.
"""

import signal
import sys
import time

from lib.harness import CONTROL, Cluster, Connections, isolate, verdict
from lib.membership import start_again

isolate()
with Cluster(memory="512MiB", code="2+2", servers=6, shards=3) as cluster:
    store = Connections(cluster.gateway(threads=1, timeout_ms=10_000), 24)
    time.sleep(3)
    first = cluster.node_at(cluster.by_duty()[0])
    home = cluster.node_at(cluster.home())
    cluster.signal("etcd", signal.SIGSTOP)
    time.sleep(5)
    cluster.signal(first)
    time.sleep(3)
    start_again(cluster, first)
    cluster.signal("etcd", signal.SIGCONT)
    time.sleep(8 if CONTROL else float((sys.argv[1:] or [1.0])[0]))
    cluster.signal("etcd", signal.SIGSTOP)
    time.sleep(5)
    cluster.signal(home)
    failed = 24 - store.all(("SET", f"player:{n}", "sword") for n in range(24)).count("OK")
    cluster.signal("etcd", signal.SIGCONT)
verdict(failed == 0, f"{failed} of 24 puts failed 10 s after a crash")
