#!/usr/bin/env python3
"""Servers that are suspended and resumed once, with all their memory, still have their data.

Items: L2, B12, P10 and P17. A file stands in for the VMClock device, as in snapshots/restored-server-ends.py.
All servers are frozen, the hypervisor raises its count, and they go on with unchanged memory. Nothing was
written meanwhile. Servers that end are restarted, as their units do, and the operator vouches for the others.
In the control the count stays.
"""

import os
import signal
import struct
import time

from lib.byhand import ByHand
from lib.gateway import pause
from lib.harness import CONTROL, isolate, verdict


class Machines(ByHand):
    def spawn(self, *words, **options):
        if any(str(word).endswith("tessera-memd") for word in words):
            page = self.dir / "vmclock"
            if not page.exists():
                page.write_bytes(struct.pack("<4s20xQ", b"VCLK", 1 << 8).ljust(4096, b"\0"))
            words += ("--vmclock", page)
        return super().spawn(*words, **options)


isolate()
with Machines() as cluster:
    cluster.run("put", "gold", 100).check_returncode()
    pids = [cluster.pids[server] for server in cluster.servers]
    pause(*pids)
    if not CONTROL:
        with open(cluster.dir / "vmclock", "r+b") as page:
            page.seek(104)
            page.write(struct.pack("<Q", 1))
    time.sleep(1)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    time.sleep(3)
    ended = [server for server in cluster.servers if cluster.processes[server].poll() is not None]
    if not CONTROL and cluster.run("get", "gold", timeout_ms=1000).returncode == 0:
        verdict(False, "the servers answer without the operator's word")
    for server in cluster.servers:
        cluster.boot(server) if server in ended else os.kill(cluster.pids[server], signal.SIGURG)
    time.sleep(5)
    got = cluster.run("get", "gold")
said = (got.stdout + got.stderr).decode().strip()
verdict(said == "100", f"{len(ended)} of 6 servers ended, and the get gave {said!r}")
