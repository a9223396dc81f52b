#!/usr/bin/env python3
# Marks: open
"""Servers that are put back to a snapshot, clocks and all, answer nobody while the keepers are down. That
includes a client whose clock is just as far behind, as it is on one of the restored machines.

The bug is open only where the hypervisor reports no restores, as here. See restored-server-ends.py.

docs/promises.md §2. In the control, the client's clock is right.
"""

import os
import signal
import struct
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.snapshot import Snapshot, end_connections, freeze
from lib.wrong_clock import SteppingMachines, with_clock_ahead

AGE = 6


class Machines(ByHand):
    def boot(self, node, members=None):
        if node in self.servers:
            self.inside[node] = SteppingMachines.wrong_clock(self)
        super().boot(node, members)


isolate()
with Machines(servers=3, code="2+1", memory="1GiB", shards=1) as cluster:
    (cluster.dir / "client").mkdir()
    clock = () if CONTROL else with_clock_ahead(cluster.dir / "client", -AGE)
    cluster.run("put", "gold", 100).check_returncode()
    for server in cluster.servers:
        freeze(cluster.pids[server])
    taken = time.monotonic()
    snapshots = [Snapshot(cluster.pids[server]) for server in cluster.servers]
    cluster.run("put", "gold", 40).check_returncode()
    time.sleep(3)
    cluster.kill(*cluster.keepers)
    for snapshot in snapshots:
        freeze(snapshot.pid), snapshot.put_back(), end_connections(snapshot.pid)
    with open(cluster.dir / "ahead", "r+b") as ahead:
        ahead.write(struct.pack("q", -AGE))
    time.sleep(taken + AGE - time.monotonic())
    for snapshot in snapshots:
        os.kill(snapshot.pid, signal.SIGCONT)
    got = subprocess.run(
        [*clock, *cluster.command("get", "gold", timeout_ms=3000)], env=cluster.env, capture_output=True
    )
verdict(
    got.returncode == 3,
    f"after 40 was acknowledged, a get gave {(got.stdout + got.stderr).decode().strip()!r}",
)
