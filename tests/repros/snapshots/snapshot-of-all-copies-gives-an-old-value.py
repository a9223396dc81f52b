#!/usr/bin/env python3
# Marks: open
"""A get gives no old value after the servers' machines have gone back to a snapshot that nobody reports.

Items: A3, L8 and P2. The keepers stop. The servers' memory is saved at once, and a write is confirmed. Three
seconds later the memory is put back, and the keepers start again. An error would be right. In the control the
servers are only paused.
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
    cluster.kill(*cluster.keepers)
    snapshots = [Snapshot(cluster.pids[server]) for server in cluster.servers]
    cluster.run("put", "gold", 40).check_returncode()
    time.sleep(3)
    for snapshot in snapshots:
        freeze(snapshot.pid)
        if not CONTROL:
            snapshot.put_back()
        end_connections(snapshot.pid)
    for snapshot in snapshots:
        os.kill(snapshot.pid, signal.SIGCONT)
    for keeper in cluster.keepers:
        cluster.boot(keeper)
    got = cluster.run("get", "gold")
said = (got.stdout + got.stderr).decode().strip()
verdict(said != "100", f"after 40 was acknowledged, a get gave {said!r}")
