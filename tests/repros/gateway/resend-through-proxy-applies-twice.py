#!/usr/bin/env python3
"""A pipeline that its client gives up after a timeout and sends again is applied once, also through a TCP
proxy such as a container's published port.

The cluster stalls for 0.6 s. A client pipelines 20 INCRBYs of different keys, has no reply after 0.5 s,
closes, and sends them again. The proxy copies bytes each way, passes an end of input on, and closes both
sockets on the first error. In the control there is no proxy.
"""

import os
import signal
import socket
import time

from lib.gateway import encode, in_background, pause, proxy
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
CREDITS = 20


def credits_applied_twice(prefix, port, paused):
    keys = [f"{prefix}:{n}" for n in range(CREDITS)]
    pipeline = b"".join(encode("INCRBY", key, 50) for key in keys)
    first = Resp(port)
    first.all(("SET", key, 0) for key in keys)
    pause(*paused)
    first.socket.sendall(pipeline)
    time.sleep(0.5)
    first.replies.close(), first.socket.close()
    time.sleep(0.05)
    second = Resp(port)
    second.socket.sendall(pipeline)
    time.sleep(0.05)
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    for _ in keys:
        second.read()
    time.sleep(1)
    return sum(int(value) > 50 for value in second("MGET", *keys))


with Cluster(memory="256MiB", shards=1) as cluster:
    port = direct = cluster.gateway(threads=1, timeout_ms=10000)
    if not CONTROL:
        listener = socket.create_server(("127.0.0.1", 0))
        in_background(proxy, listener, direct)
        port = listener.getsockname()[1]
    paused = [pid for name, pid in cluster.pids.items() if name.startswith(("keeper", "memd"))]
    twice = [credits_applied_twice(f"gold:{attempt}", port, paused) for attempt in range(4)]
verdict(not any(twice), f"in four attempts, {twice} of {CREDITS} credits were applied twice")
