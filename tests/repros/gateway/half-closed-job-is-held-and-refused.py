#!/usr/bin/env python3
"""Equal jobs that run one after another, and each close their sending side at the end, are all served.

There is no fault and no timeout. Each job streams 30 INCRs and 30 SETs of 100 KB for a quarter of a second,
half-closes, and reads every reply. The next starts at once. Its first write is held while the last job's
connection awaits a reset, which must end before its own half-close could count as a timeout.

In the control the jobs do not close their sending side.
"""

import socket
import time

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

DATA = b"".join(encode("INCR", f"n:{n}") + encode("SET", "save", "x" * 100_000) for n in range(30))


def send(job):
    for at in range(0, len(DATA), 65536):
        time.sleep(0.005 if at else 0), job.socket.sendall(DATA[at : at + 65536])
    CONTROL or job.socket.shutdown(socket.SHUT_WR)


isolate()
with Cluster(memory="512MiB", shards=2, silence_ms=3000) as cluster:
    port, failed = cluster.gateway(), []
    for _ in range(40):
        in_background(send, job := Resp(port))
        errors = [reply for _ in range(60) if isinstance(reply := job.read(), Refused)]
        job.replies.close(), job.socket.close()
        failed += [f"{len(errors)} {errors[0][:7]}"] if errors else []
verdict(not failed, f"{len(failed)} of 40 jobs of 60 writes had errors: {failed}")
