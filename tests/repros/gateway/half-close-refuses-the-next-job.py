#!/usr/bin/env python3
"""A client that closes its sending side straight after its commands, and reads every reply, is served, and
makes no other client's writes fail (docs/gateway.md, "They run, and are answered").

There is no fault and no timeout. A job streams 1,000 INCRBYs over half a second, as `producer | nc -N` does.
Three equal jobs follow. Another sends INCR and a SET of 2 MB at 100 Mbit/s, and closes its side.

In the control the jobs do not close their sending side.
"""

import socket
import time

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict


def errors_of(commands, chunk, gap):
    job, data = Resp(port), b"".join(encode(*command) for command in commands)

    def send():
        for at in range(0, len(data), chunk):
            time.sleep(gap), job.socket.sendall(data[at : at + chunk])
        CONTROL or job.socket.shutdown(socket.SHUT_WR)

    in_background(send)
    errors = [reply for _ in commands if isinstance(reply := job.read(), Refused)]
    job.replies.close(), job.socket.close()
    print(f"{len(errors)} of {len(commands)} failed", *errors[:1])
    return len(errors)


isolate()
with Cluster(memory="256MiB", shards=2, silence_ms=3000) as cluster:
    port = cluster.gateway()
    credits = [errors_of([("INCRBY", f"gold:{n}", 10) for n in range(1000)], 499, 0.01) for _ in range(4)]
    upload = errors_of([("INCR", "saves"), ("SET", "save", "x" * 2_000_000)], 65536, 0.005)
    gold = Resp(port)("GET", "gold:7")
verdict(not any(credits) and not upload, f"errors {credits} and {upload}; 4 x 10 gold made {gold}")
