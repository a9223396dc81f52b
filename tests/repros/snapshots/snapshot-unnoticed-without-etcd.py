#!/usr/bin/env python3
"""A server that is put back to a snapshot counts as lost, also if etcd and another server were out meanwhile.

Keepers used to raise no server's count while a member that the view had as up was out of reach, and without
etcd that lasts. In the control the other server is not paused.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()


class Snapshot:
    """Of a server's region. Restoring it also ends the server's connections, as a real restore does."""

    def __init__(self, cluster, node):
        self.pid, self.host = cluster.pids[node], cluster.ips[node]
        maps = Path(f"/proc/{self.pid}/maps").read_text().splitlines()
        spans = [[int(n, 16) for n in line.split()[0].split("-")] for line in maps if " rw" in line]
        self.low, high = max(spans, key=lambda span: span[1] - span[0])
        self.memory = os.open(f"/proc/{self.pid}/mem", os.O_RDWR)
        os.kill(self.pid, signal.SIGSTOP), time.sleep(0.01)
        self.image = os.pread(self.memory, high - self.low, self.low)
        os.kill(self.pid, signal.SIGCONT)

    def restore(self):
        os.kill(self.pid, signal.SIGSTOP), time.sleep(0.01)
        os.pwrite(self.memory, self.image, self.low)
        subprocess.run(["ss", "-K", "-t", "src", f"{self.host}:7100"], capture_output=True, check=True)
        os.kill(self.pid, signal.SIGCONT)


with ByHand(servers=7, memory="384MiB", shards=1) as cluster:
    cluster.load("put", "early:", 20_000, 1200)
    time.sleep(4)
    status = cluster.status()
    holders = [s for s in status["servers"] if not s["homes"] and not s["standbys"]]
    holders.sort(key=lambda s: s["allocated_bytes"])
    paused, reverted = (cluster.node_at(s["address"]) for s in (holders[0], holders[-1]))
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    if not CONTROL:
        os.kill(cluster.pids[paused], signal.SIGSTOP)
    time.sleep(3)

    snapshot = Snapshot(cluster, reverted)
    stored = cluster.load("put", "player:", 100_000, 1200)["stored"]
    time.sleep(6)
    snapshot.restore()
    time.sleep(1)

    os.kill(cluster.pids[paused], signal.SIGCONT), os.kill(cluster.pids["etcd-0"], signal.SIGCONT)
    time.sleep(5)
    cluster.wait_whole(40)
    cluster.run("ok-to-stop", home := cluster.home(), wait=True, timeout_s=20).check_returncode()
    logs = "".join((cluster.dir / f"{keeper}.log").read_text() for keeper in cluster.keepers)
    noticed = f"{cluster.addresses[reverted]} has restarted" in logs
    cluster.kill(cluster.node_at(home))
    read = cluster.load("get", "player:", stored, 1200)
verdict(
    not read["not_right"],
    f"the restore was noticed: {noticed}; {read['not_right']} of {read['asked']} keys were lost"
    " by a stop that ok-to-stop allowed",
)
