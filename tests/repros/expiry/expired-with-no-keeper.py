#!/usr/bin/env python3
"""With every keeper down and the logs full, gets of expired keys, scans and backups go on, as other gets
do.
"""

import contextlib
import subprocess
import sys
import time

from lib.harness import CONTROL, Cluster, verdict

with Cluster(memory="256MiB") as cluster:
    cluster.load("put", "inventory", 20_000, 1200)
    expiry = time.time() + 6
    cluster.load("put", "login", 2000, 50, *() if CONTROL else (int(expiry * 1000),))
    time.sleep(3)
    for name in [name for name in cluster.pids if name.startswith("keeper")]:
        cluster.signal(name)
    for round, size in enumerate((1200, 1200, 8, 8, 8)):  # Each goes on until some log refuses.
        if not (filled := cluster.load("put", f"filler{round}:", 10**7, size))["failure"]:
            sys.exit(f"the logs did not fill: {filled}")
    time.sleep(max(0, expiry + 1 - time.time()))

    commands = {
        "scan": cluster.start("scan", "inventory"),
        "backup": cluster.start("backup", cluster.dir / "file"),
    }
    deadline = time.monotonic() + 12
    live, expired = cluster.load("get", "inventory", 20_000, 1200), cluster.load("get", "login", 2000, 50)
    for command in commands.values():
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(max(0.1, deadline - time.monotonic()))
    stuck = [name for name, command in commands.items() if command.poll() != 0]
print("gets of expired keys:", expired)
failed = expired["not_right"] if CONTROL else expired["asked"] - expired["absent"]
verdict(
    not failed and not stuck and not live["not_right"],
    (
        f"{failed} of {expired['asked']} gets of expired keys failed, and {live['not_right']} of live ones;"
        f" failed or stuck: {', '.join(stuck) or 'nothing else'}"
    ),
)
