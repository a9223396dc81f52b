#!/usr/bin/env python3
"""A job that declares that it never resends, and closes with a reset, has each of its runs applied.

Each run sends one INCR, computes for 300 ms, reads the reply and closes with SO_LINGER 0. In the control each
run reads its reply before it computes.
"""
import socket
import struct
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

RUNS = 25
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    other = Resp(port := cluster.gateway(threads=2))
    for _ in range(RUNS):
        job = Resp(port)
        job.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        assert job("CLIENT", "NO-RESEND", "ON") == "OK"
        job.socket.sendall(encode("INCR", "matches"))
        time.sleep(0 if CONTROL else 0.3), job.read(), time.sleep(0.3 if CONTROL else 0)
        job.replies.close(), job.socket.close(), time.sleep(0.3)
    count = int(other("GET", "matches"))
verdict(count == RUNS, f"{count} of {RUNS} runs were applied")
