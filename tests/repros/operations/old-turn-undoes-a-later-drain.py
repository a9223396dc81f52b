#!/usr/bin/env python3
"""A server that an operator has drained stays empty (P22), whatever other servers restart.

A machine is replaced: its unit is stopped, the server is removed, and a new one is started and added at its
address. Later the operator drains that one, to switch it off. Before that, another server is
restarted with the unit's hooks. In the control the first machine was drained by hand before its stop.
"""

import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict


def must(*words):
    if (done := cluster.run(*words)).returncode:
        sys.exit(f"{words[0]} exited with {done.returncode}: {done.stderr[-300:]}")


def stop(node):
    must("before-stop", "--listen", cluster.addresses[node], "--timeout-s", 60)
    cluster.kill(node)


def start(node):
    cluster.boot(node)
    must("after-start", "--listen", cluster.addresses[node])


isolate()
with ByHand(servers=7, shards=2, fold_age_ms=100) as cluster:
    cluster.fill("inv:", 20_000, 1000)
    first, third = cluster.servers[:2]
    address = cluster.addresses[first]
    if CONTROL:
        must("drain", address)
    stop(first)
    must("remove-server", address)
    start(first)
    must("add-server", address)
    must("wait")
    must("drain", address)
    stop(third)
    start(third)
    cluster.fill("more:", 50_000, 1000)
    time.sleep(5)
    server = next(each for each in cluster.status()["servers"] if each["address"] == address)
facts = {name: server.get(name) for name in ("draining", "holds_data", "allocated_bytes")}
verdict(server["draining"], f"the server that the operator drained now has {facts}")
