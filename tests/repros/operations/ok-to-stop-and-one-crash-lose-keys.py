#!/usr/bin/env python3
"""A restart that `ok-to-stop` has allowed leaves the data able to survive one crash.

Items: L4 and P1. The cluster has the default code, and a spare server, so a drain would be possible. The
operator asks `ok-to-stop` and restarts one server, and another crashes just after. A refusal
by ok-to-stop would be right. The control drains the server first.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(memory="512MiB") as cluster:
    cluster.would_drain = True
    cluster.fill("inv:", 400_000, 1000)
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    cluster.wait_whole()
    planned, crashed = cluster.by_duty()[:2]
    if CONTROL:
        cluster.run("drain", planned).check_returncode()
    if (asked := cluster.run("ok-to-stop", planned)).returncode == 1:
        verdict(True, f"ok-to-stop refuses: {asked.stdout + asked.stderr}")
    asked.check_returncode()
    cluster.processes[node := cluster.node_at(planned)].terminate(), cluster.processes[node].wait(60)
    cluster.boot(node), time.sleep(0.1)
    cluster.kill(node := cluster.node_at(crashed))
    cluster.boot(node), time.sleep(8)
    listed = cluster.run("accept-loss").stdout.decode()
    read = cluster.run("backup", cluster.dir / "all.backup", scan=True)
assert read.returncode == 0 or b"lost" in read.stderr, read.stderr
verdict(
    read.returncode == 0,
    f"ok-to-stop said {asked.stdout.decode().strip()!r}; afterwards accept-loss lists {listed[:150]!r}",
)
