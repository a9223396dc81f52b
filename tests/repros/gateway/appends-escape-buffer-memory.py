#!/usr/bin/env python3
"""A gateway stays within twice its --buffer-memory when connections pipeline small APPENDs to large
values.

Promises G24 and G25 (docs/gateway.md: "about 8 MiB" in flight on a connection, and --buffer-memory for
all of them).

The trigger is 12 connections that each keep a log of 2 MiB and add to it in batches of 128 lines of 50
bytes, beside other small writes. Commands and replies are tiny, so tessera_gateway_buffer_bytes stays
near 0. The control sends the lines 2 at a time.

The cause is src/gateway/strings.cpp:191: each APPEND or SETRANGE in flight keeps a whole copy of the
new value in its Cell until it is retired. src/gateway/pipeline.cpp:151 and :203 count only arguments
and replies, so the copies are in neither the window nor the limit.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import in_background, metric, peak_mib
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
CONNECTIONS, SIZE, LIMIT_MIB, DEPTH = 12, 2 << 20, 256, 2 if CONTROL else 128
running, counted = True, 0


def play():
    global counted
    store = Resp(port)
    while running:
        store.all(("INCR", f"score:{n}") for n in range(100))
        counted = max(counted, metric(9100, "buffer_bytes"))


def keep_log(number):
    store = Resp(port)
    for _ in range(2):
        time.sleep(1)
        store.all(("GET", f"score:{n}") for n in range(50))
        store.all([("APPEND", f"log:{number}", b"e" * 50)] * 128, depth=DEPTH)


with Cluster(memory="512MiB") as cluster, ThreadPoolExecutor(CONNECTIONS) as pool:
    Resp(cluster.gateway(threads=1)).all(("SET", f"log:{n}", b"e" * SIZE) for n in range(CONNECTIONS))
    port = cluster.gateway(threads=4, buffer_memory=f"{LIMIT_MIB}MiB", metrics="127.0.0.1:9100")
    gateway, players = cluster.children[-1], [in_background(play) for _ in range(4)]
    list(pool.map(keep_log, range(CONNECTIONS)))
    running = False
    for player in players:
        player.join()
    peak = peak_mib(gateway)
verdict(
    peak < 2 * LIMIT_MIB,
    f"the gateway took {peak} MiB under a limit of {LIMIT_MIB} MiB, and counted {counted / 2**20:.0f} MiB",
)
