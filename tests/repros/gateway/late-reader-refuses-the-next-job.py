#!/usr/bin/env python3
"""A client that leaves its replies unread for a while, and does not time out, makes no other's writes fail.

Each job ends with a reset, and is then run again. One builds a pipeline for half a second and then
reads it all, as Jedis does. One makes a call and is closed after half a second in a pool. One sends an
INCRBY, never reads at all, and ends half a second later.

The control closes without SO_LINGER.
"""

import socket
import struct
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

JOBS = 6


def credit(case, player):
    return encode("INCRBY", f"{case}:{player}", 10)


def pipeline(job):
    job("PING")
    for n in range(50):
        time.sleep(0.01), job.socket.sendall(credit("pipeline", n))
    for _ in range(50):
        job.read()


def pooled(job):
    job("PING"), job.socket.sendall(credit("pooled", 0)), job.read(), time.sleep(0.5)


def deaf(job):
    job.socket.sendall(credit("deaf", 0)), time.sleep(0.5)


isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    port, gold = cluster.gateway(), {}
    for case in pipeline, pooled, deaf:
        for _ in range(JOBS):
            job = Resp(port)
            if not CONTROL:
                job.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            case(job)
            job.replies.close(), job.socket.close()
        gold[case.__name__] = int(Resp(port)("GET", f"{case.__name__}:0"))
    gold["end of pipeline"] = int(Resp(port)("GET", "pipeline:49"))
verdict(set(gold.values()) == {10 * JOBS}, f"{JOBS} x 10 gold made {gold}")
