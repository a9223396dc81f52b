#!/usr/bin/env python3
# Marks: open
"""A queue's only producer, which ends its sending as `nc -N` does, has its pushes served.

There is no fault. Four workers wait in BLPOP. Each of ten jobs in turn pushes fifty tasks. The first push
wakes a worker, whose pop enters the key, and the job's other pushes are refused. In the control the job does
not end its sending.
"""

import socket

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

JOBS, TASKS = 10, 50

isolate()


def work():
    connection = Resp(port)
    while not has_ended:
        connection("BLPOP", "tasks", 1)


with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    port, replies, has_ended = cluster.gateway(threads=2), [], False
    until(lambda: Resp(port)("SET", "ready", 1) == "OK", 10, "the cluster takes writes")
    workers = [in_background(work) for _ in range(4)]
    for number in range(JOBS):
        job = Resp(port)
        job.socket.sendall(b"".join(encode("RPUSH", "tasks", f"{number}:{n}") for n in range(TASKS)))
        if not CONTROL:
            job.socket.shutdown(socket.SHUT_WR)
        replies += [job.read() for _ in range(TASKS)]
    has_ended = True
    for worker in workers:
        worker.join()
errors = [reply for reply in replies if isinstance(reply, Refused)]
verdict(not errors, f"{len(errors)} of {len(replies)} RPUSHes were refused {errors[:1]}")
