#!/usr/bin/env python3
"""A fire-and-forget client does not slow other clients of the same counter after a hitch.

It sends an INCR every 2 ms from the gateway's machine, and reads no reply. In the control there is no hitch.
"""

import contextlib
import os
import signal
import time

from lib.gateway import encode, in_background, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict


def rate(store):
    count, end = 0, time.monotonic() + 2
    while time.monotonic() < end:
        count += isinstance(store("INCR", "visits"), int)
    return count / 2


def fire_and_forget(store):
    with contextlib.suppress(OSError):
        while True:
            store.socket.sendall(encode("INCR", "visits"))
            time.sleep(0.002)


isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway(threads=1)
    other = Resp(port)
    in_background(fire_and_forget, Resp(port))
    before = rate(other)
    servers = [] if CONTROL else [pid for name, pid in cluster.pids.items() if name.startswith("memd")]
    pause(*servers)
    time.sleep(0.2)
    for pid in servers:
        os.kill(pid, signal.SIGCONT)
    time.sleep(3)
    after = max(rate(other), rate(other))
verdict(
    after > before / 3, f"{before:.0f} INCRs a second before the hitch, and {after:.0f} some seconds after"
)
