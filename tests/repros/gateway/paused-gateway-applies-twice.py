#!/usr/bin/env python3
"""A client that leaves after waiting a second, and sends its INCRBY again, has it applied once, also if it
was the gateway that stalled.

The gateway is paused for 1.3 s. A client sends INCRBY, times out after 1 s, closes, and sends it again on a
new connection. In the control the memory servers are paused instead.
"""

import os
import signal
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()

with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway(threads=1, timeout_ms=10000)
    paused = [pid for name, pid in cluster.pids.items() if name.startswith(("keeper", "memd"))]
    paused = paused if CONTROL else [cluster.children[-1].pid]
    first = Resp(port)
    first("SET", "gold", 0)
    pause(*paused)
    first.socket.sendall(encode("INCRBY", "gold", 50))
    time.sleep(1)
    first.replies.close(), first.socket.close()
    time.sleep(0.1)
    second = Resp(port)
    second.socket.sendall(encode("INCRBY", "gold", 50))
    time.sleep(0.2)
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    reply = second.read()
    time.sleep(2)
    gold = int(second("GET", "gold"))
verdict(gold <= 50, f"the resend got {reply!r}, and one credit of 50 left {gold}")
