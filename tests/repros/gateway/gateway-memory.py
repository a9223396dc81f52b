#!/usr/bin/env python3
"""A gateway stays within 1.5 times its --buffer-memory, and answers every command, when 30 connections
each pipeline 32 GETs of 4 MiB values.
"""

import contextlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.harness import CONTROL, Cluster, Refused, Resp, verdict

KEYS, SIZE, CONNECTIONS, DEPTH, LIMIT_MIB = 300, 4 << 20, 3 if CONTROL else 30, 32, 1024


def read(first):
    """Returns the values and the refusals that this connection got."""
    store, values, refusals = Resp(port), 0, 0
    with contextlib.suppress(OSError):
        store.socket.sendall(b"".join(b"GET big%d\r\n" % ((first * 10 + n) % KEYS) for n in range(DEPTH)))
        for _ in range(DEPTH):
            reply = store.read()
            values += isinstance(reply, bytes) and len(reply) == SIZE
            refusals += isinstance(reply, Refused) and reply.startswith(("TRYAGAIN", "UNAVAILABLE"))
    return values, refusals


with Cluster(memory="1GiB") as cluster:
    if (loaded := cluster.load("put", "big", KEYS, SIZE))["failure"]:
        sys.exit(f"the values did not load: {loaded}")
    time.sleep(3)
    port = cluster.gateway(buffer_memory=f"{LIMIT_MIB}MiB", threads=8)
    gateway = cluster.children[-1]
    with ThreadPoolExecutor(CONNECTIONS) as pool:
        values, refusals = map(sum, zip(*pool.map(read, range(CONNECTIONS))))
    if gateway.poll() is not None:
        verdict(False, f"the gateway died, with {gateway.returncode}")
    peak = int(Path(f"/proc/{gateway.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10
verdict(
    peak <= 1.5 * LIMIT_MIB and values > 0 and values + refusals == CONNECTIONS * DEPTH,
    (
        f"peak {peak} MiB with --buffer-memory {LIMIT_MIB}MiB; {values} values and {refusals} refusals for"
        f" {CONNECTIONS * DEPTH} GETs"
    ),
)
