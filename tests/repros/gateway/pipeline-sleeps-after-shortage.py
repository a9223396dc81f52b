#!/usr/bin/env python3
"""A pipeline that the gateway held back while it was short of --buffer-memory goes on once the memory is
free again.

Promise: G25 (past --buffer-memory connections only slow down), G24 (the gateway reads 64 MiB ahead), G4
and G5. Trigger: no fault. Other clients leave replies unread for 4 s, which takes the gateway past
--buffer-memory, and then read them and go. Meanwhile one client sends a pipeline of 15 MiB before it
reads, as redis-py and hiredis do. In the control it begins after they have gone. Cause:
src/gateway/connection.cpp:194 turns reading off in the shortage, and only pump() turns it on again.
tend() (:215) wakes a connection in its first quiet second and during a shortage, but not when the
shortage ends. The client is blocked in its send, so nothing else wakes it, and after 60 s (:210) it is
closed with applied writes unanswered.
"""

import contextlib
import time

from lib.gateway import encode, in_background, metric
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
PAIRS, VALUE = 400, b"v" * 40_000

with Cluster(memory="256MiB") as cluster:
    port = cluster.gateway(buffer_memory="64MiB", metrics="127.0.0.1:9121")
    other = Resp(port)
    other("SET", "map", b"m" * 500_000)

    def held_mib():
        return int(metric(9121, "buffer_bytes")) >> 20

    finished = []

    def save_and_load():
        store = Resp(port)
        store.socket.settimeout(None)
        with contextlib.suppress(OSError):
            store.socket.sendall(
                (encode("SET", "match", VALUE) + encode("GET", "match") + encode("INCR", "saves")) * PAIRS
            )
            finished.append([len(str(store.read())) for _ in range(3 * PAIRS)])

    readers = [Resp(port) for _ in range(12)]
    for reader in readers:
        reader.socket.sendall(encode("GET", "map") * 40)
    # Connections slow down from a quarter of the limit on.
    until(lambda: held_mib() >= 16, 10, "the gateway is short of memory")
    client = None if CONTROL else in_background(save_and_load)
    time.sleep(4)
    for reader in readers:
        [reader.read() for _ in range(40)]
        reader.replies.close(), reader.socket.close()
    until(lambda: held_mib() < 16, 10, "the memory is free")
    (client or in_background(save_and_load)).join(20)
    figure = (
        f"{int(other('GET', 'saves') or 0)} of {PAIRS} INCRs were applied, with {held_mib()} of 64 MiB in use"
    )
verdict(
    finished,
    f"the pipeline was {'' if finished else 'not '}answered within 20 s of the shortage's end; {figure}",
)
