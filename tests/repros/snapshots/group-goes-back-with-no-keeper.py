#!/usr/bin/env python3
# Marks: open
"""Servers that are put back to a snapshot answer nobody, so no get returns an old value, even if they are a
whole group and every keeper is down.

docs/promises.md §2. The control only pauses the servers.
"""

import os
import signal
import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.snapshot import Snapshot, end_connections, freeze

isolate()
with Cluster(servers=3, code="2+1", memory="1GiB", shards=1) as cluster:
    cluster.run("put", "gold", 100).check_returncode()
    for keeper in [name for name in cluster.pids if name.startswith("keeper")]:
        cluster.signal(keeper)
    snapshots = [Snapshot(pid) for name, pid in cluster.pids.items() if name.startswith("memd")]
    cluster.run("put", "gold", 40).check_returncode()
    time.sleep(3)
    for snapshot in snapshots:
        freeze(snapshot.pid)
        if not CONTROL:
            snapshot.put_back()
        end_connections(snapshot.pid)
        os.kill(snapshot.pid, signal.SIGCONT)
    got = cluster.run("get", "gold")
verdict(
    got.stdout != b"100",
    f"after 40 was acknowledged, a get gave {(got.stdout + got.stderr).decode().strip()!r}",
)
