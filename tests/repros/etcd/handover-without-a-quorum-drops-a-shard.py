#!/usr/bin/env python3
"""A keeper goes on with a shard until its successor has taken it (docs/architecture.md).

The half of the servers that has the copies is paused while a second keeper starts, so that one cannot claim
its share. The first lets it go all the same. Then etcd falls silent, and the servers return. That shard has
no keeper until etcd is back. In the control no keeper is added.
"""

import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Connections, isolate, verdict

isolate()


def count_failures(store):
    return 24 - store.all(("SET", f"player:{n}", "sword") for n in range(24)).count("OK")


with ByHand(code="2+2", shards=2) as cluster:
    store = Connections(cluster.gateway(threads=1, timeout_ms=8000), 24)
    cluster.kill("keeper-1")
    time.sleep(4)
    home = cluster.node_at(cluster.home())
    half = [cluster.node_at(address) for address in cluster.by_duty()[3:]]
    for server in half:
        cluster.signal(server, signal.SIGSTOP)
    if not CONTROL:
        cluster.boot("keeper-1")
    time.sleep(12)
    cluster.signal("etcd-0", signal.SIGSTOP)
    time.sleep(1)
    for server in half:
        cluster.signal(server, signal.SIGCONT)
    time.sleep(5)
    before = count_failures(store)
    cluster.kill(home)
    after = count_failures(store)
verdict(before + after == 0, f"of 24 puts, {before} failed with all servers back, and {after} after a crash")
