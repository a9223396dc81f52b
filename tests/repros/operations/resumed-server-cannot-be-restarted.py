#!/usr/bin/env python3
# Marks: test
"""A server that answers nobody after a resume can be restarted through its unit (docs/deployment.md).

The servers listen on 0.0.0.0, and a file stands in for the VMClock device. One machine is resumed. Once the
cluster is whole, as the manual says, the unit's stop command runs, on which systemd puts no limit. With
--own-address the server's flags name its address. With --no-spare the group has only k+m servers. With --hung
the server is frozen instead. In the control nothing is resumed.
"""

import signal
import struct
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict


def listen_of(address):
    return address if "--own-address" in sys.argv else address.replace("127.0.0.1", "0.0.0.0")


class Machines(ByHand):
    def spawn(self, *words, **options):
        if str(words[0]).endswith("tessera-memd"):
            page = self.dir / f"vmclock-{words[2]}"
            page.write_bytes(struct.pack("<4s20xQ", b"VCLK", 1 << 8).ljust(4096, b"\0"))
            words = (*words[:2], listen_of(words[2]), *words[3:], "--vmclock", page)
        return super().spawn(*words, **options)


isolate()
addresses = [f"127.0.0.1:{7200 + n}" for n in range(5 if "--no-spare" in sys.argv else 6)]
with Machines(servers=len(addresses), addresses=addresses, shards=2) as cluster:
    cluster.fill("inv:", 20_000, 1000)
    address = cluster.home()
    if "--hung" in sys.argv and not CONTROL:
        cluster.signal(cluster.node_at(address), signal.SIGSTOP)
    elif not CONTROL:
        with open(cluster.dir / f"vmclock-{address}", "r+b") as page:
            page.seek(104)
            page.write(struct.pack("<Q", 1))
    time.sleep(3)
    cluster.run("wait", timeout_s=15)
    health = cluster.run("status").stdout.decode().partition("\n")[0]
    stop = cluster.run("before-stop", listen=listen_of(address), timeout_s=120)
said = (stop.stdout + stop.stderr).decode().strip().splitlines()[-1]
verdict(stop.returncode == 0, f"{health}; before-stop exited with {stop.returncode}: {said}")
