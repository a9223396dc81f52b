#!/usr/bin/env python3
"""The end of a process that has left many replies unread does not stop the gateway.

Its connections have read one reply, and then send INCRs without reading. In the control they read before they
close.
"""
import os
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

COUNT, BATCH, WRITES = (
    int(os.environ.get(k, v)) for k, v in (("COUNT", 100), ("BATCH", 4), ("WRITES", 14000))
)
isolate()
with Cluster(memory="256MiB", shards=2, silence_ms=3000) as cluster:
    other, gateway = Resp(port := cluster.gateway(threads=2)), cluster.children[-1]
    other.socket.settimeout(200)
    pool = [Resp(port) for _ in range(COUNT)]
    for each in pool:
        each("PING")
    began = time.monotonic()
    for sent in range(BATCH, WRITES + 1, BATCH):
        for n, each in enumerate(pool):
            each.socket.sendall(encode("INCR", n) * BATCH)
        while (
            sum(int(v or 0) for v in other("MGET", *range(COUNT - 4, COUNT))) < 4 * sent
            and time.monotonic() < began + 200
        ):
            time.sleep(0.001)
    time.sleep(0.5)
    print(
        f"sent in {time.monotonic() - began:.0f} s",
        open(f"/proc/{gateway.pid}/status").read().split("VmRSS:")[1].split()[0],
        "KiB",
        flush=True,
    )
    for each in pool:
        for _ in range(sent if CONTROL else 0):
            each.read()
        each.replies.close(), each.socket.close()
    longest, failed, count, end = 0, 0, 0, time.monotonic() + 6
    while (began := time.monotonic()) < end:
        failed += isinstance(other("INCR", "unrelated"), Refused)
        longest, count = max(longest, time.monotonic() - began), count + 1
        time.sleep(0.01)
verdict(
    longest < 1 and not failed,
    f"another client's INCR of another key took up to {longest:.1f} s, and {failed} of {count} failed",
)
