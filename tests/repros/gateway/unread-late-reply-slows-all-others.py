#!/usr/bin/env python3
"""A client that leaves one late reply unread does not slow other clients of the same counter.

One client on the gateway's machine sends an INCR during a hitch of 200 ms, keeps its connection, and does not
read the reply, as a fire-and-forget sender or a stopped process does. Three seconds later another client
increments that counter. In the control the first one reads its reply.
"""

import os
import signal
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict


def rate(store):
    count, end = 0, time.monotonic() + 2
    while time.monotonic() < end:
        count += isinstance(store("INCR", "visits"), int)
    return count / 2


isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway(threads=1)
    lazy, other = Resp(port), Resp(port)
    before = rate(other)
    servers = [pid for name, pid in cluster.pids.items() if name.startswith("memd")]
    pause(*servers)
    lazy.socket.sendall(encode("INCR", "visits"))
    time.sleep(0.2)
    for pid in servers:
        os.kill(pid, signal.SIGCONT)
    if CONTROL:
        lazy.read()
    time.sleep(3)
    after = rate(other)
    time.sleep(6)
    later = rate(other)
verdict(
    max(after, later) > min(100, before / 2),
    f"{before:.0f} INCRs a second before, {after:.0f} 3 s after the hitch, and {later:.0f} after 11 s",
)
