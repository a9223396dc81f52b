#!/usr/bin/env python3
"""A life that is given through a gateway counts from the cluster's time, also if the gateway's clocks have
just missed ten minutes, as they do in a virtual machine that was suspended.

docs/gateway.md: "Expiry follows the cluster's time, and not the gateway's clock." The gateway is paused for
4 s, and meanwhile every server's clock moves on by ten minutes. A SET with EX 300 is waiting when it resumes.

In the control no clock moves.
"""

import signal
import time

from lib.gateway import encode
from lib.harness import CONTROL, Resp, isolate, until, verdict
from lib.wrong_clock import OneWrongMachine


class AllClocksMove(OneWrongMachine):
    def boot(self, node, members=None):
        self.ahead = f'(access("{self.dir}/later", F_OK) ? 0 : 600)'
        if node.startswith("memd"):
            self.inside[node] = ("env", f"LD_PRELOAD={self.dir}/shim.so")
        super().boot(node, members)


isolate()
with AllClocksMove(0) as cluster:
    store = Resp(cluster.gateway(threads=1))
    gateway = cluster.children[-1]
    until(lambda: store("SET", "session", 0) == "OK", 15, "writes work")
    gateway.send_signal(signal.SIGSTOP), time.sleep(0.1)
    if not CONTROL:
        (cluster.dir / "later").touch()
    time.sleep(4)
    store.socket.sendall(encode("SET", "session", 1, "EX", 300))
    gateway.send_signal(signal.SIGCONT)
    reply = store.read()
    left = Resp(cluster.gateway(threads=1))("TTL", "session")
verdict(reply == "OK" and 280 < left <= 300, f"SET with EX 300 gave {reply}, and TTL then gave {left}")
