#!/usr/bin/env python3
# Marks: test
"""A job that closes its sending side, as `nc -N` does, does not keep other clients off its key.

There is no fault and no timeout. A job sends a long pipeline of INCRs of one key, half-closes, and reads
every reply. Each of its writes holds the key, and the next hold begins before the last ends. So a game's GETs
and INCRs of that key get UNAVAILABLE for as long as the job runs. In the control the job does not half-close.
"""

import socket
import time

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
WRITES = 2_000_000

with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    port = cluster.gateway()
    job, game = Resp(port), Resp(port)
    job("CLIENT", "NO-RESEND", "ON")
    reader = in_background(lambda: [job.replies.readline() for _ in range(WRITES)])
    job.socket.sendall(encode("INCR", "kills") * WRITES)
    if not CONTROL:
        job.socket.shutdown(socket.SHUT_WR)
    waits, errors = [], []
    while reader.is_alive() and len(errors) < 3:
        began = time.monotonic()
        if isinstance(reply := game("GET", "kills"), Refused):
            errors.append(reply)
        waits.append(time.monotonic() - began)
        time.sleep(0.01)
verdict(
    not errors, f"{len(errors)} of {len(waits)} GETs failed, the slowest in {max(waits):.2f} s {errors[:1]}"
)
