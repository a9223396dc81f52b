#!/usr/bin/env python3
"""A write is applied once if its client times out just after a paused gateway has begun it.

A busy gateway is paused straight after an earlier write, so a timer is the first to see what follows. The
next INCRBY lies in its socket for 0.3 s, and then a GET joins it. The gateway resumes, and the client gives
up 30 ms later, before the servers have answered. In the control the client gives up before the gateway
resumes.
"""

import os
import signal
import threading
import time

from lib.gateway import encode, in_background, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict


def keep_reading(client):
    """The pause must find the gateway's thread between its wait for events and its timers."""
    command = encode("NOTHING", bytes(3 << 20))
    while True:
        client.socket.sendall(command)


isolate()
threading.excepthook = lambda _: None
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    port, gateway, left = cluster.gateway(threads=1), cluster.children[-1].pid, []
    servers = [pid for name, pid in cluster.pids.items() if name.startswith("memd")]
    for _ in range(3):
        in_background(keep_reading, Resp(port))
    for key in range(20):
        first = Resp(port)
        assert first("INCRBY", key, 0) == 0
        pause(gateway, *servers)
        first.socket.sendall(encode("INCRBY", key, 100))
        time.sleep(0.3)
        first.socket.sendall(encode("GET", "price"))
        if not CONTROL:
            os.kill(gateway, signal.SIGCONT)
            time.sleep(0.03)
        first.replies.close(), first.socket.close()
        for pid in gateway, *servers:
            os.kill(pid, signal.SIGCONT)
        Resp(port)("INCRBY", key, 100)
        time.sleep(0.3)
        left.append(int(Resp(port)("GET", key)))
verdict(set(left) == {100}, f"one INCRBY 100 left {left}")
