#!/usr/bin/env python3
# Marks: test
"""Servers that are put back to a snapshot answer nobody, so no get returns an old value, even if they are a
whole group and every keeper is down. Keepers that start afterwards find that the group went back.

docs/promises.md §2. The control only pauses the servers, and must then serve with no operator.
"""

import os
import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.snapshot import Snapshot, end_connections, freeze

isolate()
with ByHand(servers=3, code="2+1", memory="1GiB", shards=1) as cluster:
    cluster.run("put", "gold", 100).check_returncode()
    # All are of one instant, or a later one would be a witness against an earlier.
    for server in cluster.servers:
        freeze(cluster.pids[server])
    snapshots = [Snapshot(cluster.pids[server]) for server in cluster.servers]
    cluster.run("put", "gold", 40).check_returncode()
    time.sleep(3)
    cluster.kill(*cluster.keepers)
    for snapshot in snapshots:
        freeze(snapshot.pid)
        if not CONTROL:
            snapshot.put_back()
        end_connections(snapshot.pid)
        os.kill(snapshot.pid, signal.SIGCONT)
    got = cluster.run("get", "gold", timeout_ms=4000)
    status = cluster.run("status").stdout
    for keeper in cluster.keepers:
        cluster.boot(keeper)
    later = cluster.run("get", "gold")
verdict(
    b"no keeper" in got.stderr
    and (later.stdout == b"40" if CONTROL else b"waits for the operator" in later.stderr)
    and b"until a keeper has ruled out" in status,
    f"after 40 was acknowledged, a get gave {(got.stdout + got.stderr).decode().strip()!r}, "
    f"and with new keepers {(later.stdout + later.stderr).decode().strip()!r}",
)
