#!/usr/bin/env python3
# Marks: test
"""Servers whose hypervisor reports a restore answer nobody, however soon that is and whatever keepers know.

A file stands in for the VMClock device. Every keeper dies just after the write, and the restore follows at
once. In the control the servers are only paused, and must keep their data.
"""

import os
import signal
import struct
import subprocess
from typing import Any

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict
from lib.snapshot import Snapshot, end_connections, freeze

GENERATION_AT = 104


class Machines(ByHand):
    def spawn(self, *words: object, **options: Any) -> subprocess.Popen[bytes]:
        if any(str(word).endswith("tessera-memd") for word in words):
            page = self.dir / "vmclock"
            if not page.exists():
                page.write_bytes(struct.pack("<4s20xQ", b"VCLK", 1 << 8).ljust(4096, b"\0"))
            words += ("--vmclock", page)
        return super().spawn(*words, **options)


isolate()
with Machines(servers=3, code="2+1", memory="1GiB", shards=1) as cluster:
    assert {server["restores"] for server in cluster.status()["servers"]} == {"reported"}
    cluster.run("put", "gold", 100).check_returncode()
    for server in cluster.servers:
        freeze(cluster.pids[server])
    snapshots = [Snapshot(cluster.pids[server]) for server in cluster.servers]
    cluster.run("put", "gold", 40).check_returncode()
    if not CONTROL:
        cluster.kill(*cluster.keepers)
    for snapshot in snapshots:
        freeze(snapshot.pid)
        if not CONTROL:
            snapshot.put_back()
        end_connections(snapshot.pid)
    if not CONTROL:
        with open(cluster.dir / "vmclock", "r+b") as page:
            page.seek(GENERATION_AT)
            page.write(struct.pack("<Q", 1))
    for snapshot in snapshots:
        os.kill(snapshot.pid, signal.SIGCONT)
    got = cluster.run("get", "gold", timeout_ms=3000)
    logs = [cluster.dir / f"{server}.log" for server in cluster.servers]
    if not CONTROL and got.returncode == 3:
        until(lambda: all("answers nobody" in log.read_text() for log in logs), 30, "the servers say so")
        got = cluster.run("get", "gold", timeout_ms=1000)
said = (got.stdout + got.stderr).decode().strip()
verdict(said == "40" if CONTROL else got.returncode == 3, f"after 40 was acknowledged, a get gave {said!r}")
