#!/usr/bin/env python3
"""`before-stop` exits with 0 only once the server that it was given can be spared (docs/operations.md).

The operator names the server as for `drain`, `ok-to-stop` and `ready`, with no --listen, and restarts two
servers in turn. A usage error would be right. The control has --listen.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(memory="512MiB") as cluster:
    cluster.fill("inv:", 400_000, 1000)
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    cluster.wait_whole()
    for address in cluster.by_duty()[:2]:
        words = ["--listen"] * CONTROL + [address]
        stop = cluster.run("before-stop", *words)
        if stop.returncode:
            verdict(True, f"before-stop refused: {stop.stderr[-200:]}")
        node = cluster.node_at(address)
        cluster.processes[node].terminate(), cluster.processes[node].wait(60)
        cluster.boot(node)
        if CONTROL:
            cluster.run("after-start", *words)
        time.sleep(0.2)
    time.sleep(8)
    status = cluster.status()
    health = cluster.run("status").stdout.decode().partition("\n")[0]
verdict(status["can_lose"] >= 0, f"for {address} it said {stop.stdout.decode().strip()!r}; then {health}")
