#!/usr/bin/env python3
# Marks: open
"""A job that ends its sending, as `nc -N` does, is served while other connections write only other keys.

There is no fault. An export sends forty GETs of 1 MiB and a SET of a key of its own, and is slow to read.
Meanwhile another connection deletes 300,000 other keys. The table recalls 262,144, so the job is told that
another connection has written its key. In the control 100,000 keys are deleted.
"""

import socket

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    port = cluster.gateway(threads=2, buffer_memory="1GiB")
    other, job = Resp(port), Resp(port)
    until(lambda: other("SET", "replay", "x" * 2**20) == "OK", 10, "the cluster takes writes")
    job.socket.sendall(encode("GET", "replay") * 40 + encode("SET", "exported", 1))
    job.socket.shutdown(socket.SHUT_WR)
    for batch in range(10 if CONTROL else 30):
        assert other("DEL", *(f"old:{batch}:{n}" for n in range(10_000))) == 0
    reply = [job.read() for _ in range(41)][-1]
verdict(reply == "OK", f"the job's SET got: {reply}")
