#!/usr/bin/env python3
"""A lone INCRBY that its client gives up, and sends again half a second later, is applied once, also through
a TCP proxy such as a container's published port.

The cluster stalls for 0.6 s. A client sends INCRBY, has no reply after 0.5 s, closes, backs off, and sends it
again. In the control there is no proxy.
"""

import os
import signal
import socket
import time

from lib.gateway import encode, in_background, pause, proxy
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()


def gold_after_one_credit(key, port, paused):
    first = Resp(port)
    first("SET", key, 0)
    pause(*paused)
    first.socket.sendall(encode("INCRBY", key, 50))
    time.sleep(0.5)
    first.replies.close(), first.socket.close()
    time.sleep(0.1)
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    time.sleep(0.4)
    second = Resp(port)
    second("INCRBY", key, 50)
    time.sleep(0.5)
    return int(second("GET", key))


with Cluster(memory="256MiB", shards=1) as cluster:
    port = direct = cluster.gateway(threads=1, timeout_ms=10000)
    if not CONTROL:
        listener = socket.create_server(("127.0.0.1", 0))
        in_background(proxy, listener, direct)
        port = listener.getsockname()[1]
    paused = [pid for name, pid in cluster.pids.items() if name.startswith(("keeper", "memd"))]
    gold = [gold_after_one_credit(f"gold:{attempt}", port, paused) for attempt in range(4)]
verdict(max(gold) <= 50, f"in four attempts, one credit of 50 left {gold}")
