#!/usr/bin/env python3
"""A job that closes its sending side, and then reads every reply, fails none of the next job's writes.

It streams 300 credits over 300 ms. The gateway has answered all of them when the half-close comes, and the
job has read none. In the control the job closes only after it has read.
"""
import socket
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

CREDITS = [("INCRBY", f"gold:{n}", 10) for n in range(300)]

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    job, other = Resp(port := cluster.gateway()), Resp(port)
    job("PING")
    for credit in CREDITS:
        job.socket.sendall(encode(*credit)), time.sleep(0.001)
    while other("GET", CREDITS[-1][1]) is None:
        pass
    time.sleep(0.01)
    if not CONTROL:
        job.socket.shutdown(socket.SHUT_WR)
    assert [job.read() for _ in CREDITS] == [10] * len(CREDITS)
    time.sleep(0.5), job.replies.close(), job.socket.close()
    failed = sum(isinstance(reply, Refused) for reply in Resp(port).all(CREDITS))
verdict(failed == 0, f"the next job of {len(CREDITS)} credits had {failed} errors")
