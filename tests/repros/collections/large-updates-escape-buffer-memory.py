#!/usr/bin/env python3
# Marks: open
"""A gateway stays within --buffer-memory while small commands on single keys make large values.

There is no fault and no transaction. Each of 100 connections extends a key of its own to 1 MiB with SETRANGE,
changes it twice, and deletes it. In the control there are 10 connections.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import peak_mib
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

CONNECTIONS, LIMIT_MIB = 10 if CONTROL else 100, 160

isolate()


def work(key):
    game = Resp(port)
    while time.monotonic() < end:
        game.all([("SETRANGE", key, (1 << 20) - 1, "x")] * 3 + [("DEL", key)])


with Cluster(memory="1GiB", shards=2, silence_ms=3000) as cluster, ThreadPoolExecutor(CONNECTIONS) as pool:
    port = cluster.gateway(threads=2, buffer_memory=f"{LIMIT_MIB}MiB")
    end = time.monotonic() + 8
    list(pool.map(work, (f"map:{n}" for n in range(CONNECTIONS))))
    peak, allowed = peak_mib(cluster.children[-1]), LIMIT_MIB + CONNECTIONS // 16
verdict(
    peak <= allowed, f"{CONNECTIONS} connections took the gateway to {peak} MiB, where {allowed} are allowed"
)
