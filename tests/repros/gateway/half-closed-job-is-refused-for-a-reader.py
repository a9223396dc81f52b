#!/usr/bin/env python3
# Marks: open
"""A job that ends its sending, as `nc -N` does, is served while no other connection writes its keys.

There is no fault. Each of twenty jobs in turn adds five players to a set, which nobody else writes. Another
connection keeps a union of that set up to date with SUNIONSTORE, and so only reads it. The table of writes
does not tell the keys that a write reads from those that it changes, so the jobs are told that another
connection has written theirs. In the control the union is of other sets.
"""

import socket
import time

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

JOBS, PLAYERS = 20, 5

isolate()


def keep_union():
    connection = Resp(port)
    while not has_ended:
        connection("SUNIONSTORE", "everybody", "west" if CONTROL else "east", "north")
        time.sleep(0.002)


with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    port, replies, has_ended = cluster.gateway(threads=2), [], False
    until(lambda: Resp(port)("SADD", "north", "ann") == 1, 10, "the cluster takes writes")
    reader = in_background(keep_union)
    for number in range(JOBS):
        job = Resp(port)
        job.socket.sendall(b"".join(encode("SADD", "east", f"{number}:{n}") for n in range(PLAYERS)))
        job.socket.shutdown(socket.SHUT_WR)
        replies += [job.read() for _ in range(PLAYERS)]
    has_ended = True
    reader.join()
errors = [reply for reply in replies if isinstance(reply, Refused)]
verdict(not errors, f"{len(errors)} of {len(replies)} SADDs were refused {errors[:1]}")
