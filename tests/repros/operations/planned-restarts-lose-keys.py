#!/usr/bin/env python3
# Marks: open
"""Servers that are asked to stop, one after another, lose no data.

Items: L18, L4 and P1. Nothing crashes. Each of two servers in turn gets SIGTERM and is started again, and the
next one follows 0.2 s after it listens, as under `systemctl restart` in a loop or a platform's default
rolling update. A server that puts its exit off until it can be spared would be right. The control waits until
the cluster is whole.
"""

import socket
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(memory="512MiB") as cluster:
    cluster.fill("inv:", 800_000, 1000)
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    cluster.wait_whole()
    for node in map(cluster.node_at, cluster.by_duty()[:2]):
        cluster.processes[node].terminate(), cluster.processes[node].wait(60)
        cluster.boot(node)
        until(lambda: socket.create_connection((cluster.ips[node], 7100)), 10, "the server listens")
        cluster.wait_whole(60) if CONTROL else time.sleep(0.2)
    time.sleep(8)
    listed = cluster.run("accept-loss").stdout.decode()
    backup = cluster.run("backup", cluster.dir / "all.backup", scan=True)
assert backup.returncode == 0 or b"lost" in backup.stderr, backup.stderr
verdict(
    backup.returncode == 0,
    f"a read of all keys ends with {backup.stderr.decode().strip()[-150:]!r}; accept-loss lists"
    f" {listed[:200]!r}",
)
