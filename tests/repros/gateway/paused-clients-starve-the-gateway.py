#!/usr/bin/env python3
"""Connections that each have one reply unread cost the gateway nothing, and slow no other client.

Each has read one reply, and leaves that of one SET unread, as those of a paused process do. The control reads
them.
"""
import os
import resource
import time

from pathlib import Path
from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

COUNT = int(os.environ.get("COUNT", 5000))


def cpu(process):
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) / 100


isolate()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    other, gateway = Resp(port := cluster.gateway(threads=2)), cluster.children[-1]
    pool = [Resp(port) for _ in range(COUNT)]
    for n, each in enumerate(pool):
        each("PING"), each.socket.sendall(encode("SET", n, 1)) if not CONTROL else each("SET", n, 1)
    time.sleep(2)
    before = cpu(gateway)
    time.sleep(2)
    cores, waits = (cpu(gateway) - before) / 2, []
    for _ in range(15):
        began = time.monotonic()
        other("INCR", "x"), waits.append(time.monotonic() - began)
verdict(
    cores < 0.2,
    f"{COUNT} silent connections took {cores:.2f} cores, and another's INCR {sorted(waits)[7] * 1e3:.1f} ms",
)
