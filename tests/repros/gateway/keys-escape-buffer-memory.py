#!/usr/bin/env python3
"""Connections that run KEYS at the same time keep the gateway within its --buffer-memory.

Promise: G25 ("buffers of all connections, beyond 64 KiB each"). Trigger: no fault. 24 connections each
send one KEYS * whose reply is 40 MB, and read it at once. The control sends them one after another.
"""

import socket
import sys
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import encode, peak_mib
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB") as cluster:
    loader = Resp(cluster.gateway(unordered=True))
    if set(loader.all(("SET", f"{n}:".ljust(200, "k"), 1) for n in range(200_000))) != {"OK"}:
        sys.exit("the keys did not load")
    port = cluster.gateway(buffer_memory="128MiB", threads=2)
    gateway = cluster.children[-1]

    def keys(_):
        with socket.create_connection(("127.0.0.1", port)) as store:
            store.sendall(encode("KEYS", "*") + encode("QUIT"))
            return sum(map(len, iter(lambda: store.recv(1 << 20), b"")))

    sizes = list(ThreadPoolExecutor(1 if CONTROL else 24).map(keys, range(6 if CONTROL else 24)))
    peak = peak_mib(gateway)
verdict(
    peak <= 128,
    (
        f"the gateway reached {peak} MiB under a limit of 128 MiB; {sum(size > 1 << 20 for size in sizes)} of"
        f" {len(sizes)} got the list"
    ),
)
