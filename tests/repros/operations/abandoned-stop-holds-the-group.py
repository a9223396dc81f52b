#!/usr/bin/env python3
"""A `before-stop` that has given up keeps no other server from its stop (pairs.md: nobody waits for good).

Nothing fails. One server's `before-stop --timeout-s 1` gives up during its drain. The operator leaves that
server running, and undoes the drain. Once the cluster is whole, another is to be restarted. In the control
the first drain is begun by `drain`.
"""

import sys

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(shards=2, fold_age_ms=100) as cluster:
    cluster.fill("inv:", 100_000, 1000)
    first, second = cluster.by_duty()[-2:]
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    if CONTROL:
        cluster.run("drain", first, timeout_s=1)
    elif not cluster.run("before-stop", listen=first, timeout_s=1).returncode:
        sys.exit("the first stop was allowed")
    cluster.run("drain", "--undo", first)
    cluster.wait_whole(40)
    stop = cluster.run("before-stop", listen=second, timeout_s=30)
    health = cluster.run("status").stdout.decode().partition("\n")[0]
said = (stop.stdout + stop.stderr).decode().strip().splitlines()[-1]
verdict(stop.returncode == 0, f"{health}; before-stop exited with {stop.returncode}: {said}")
