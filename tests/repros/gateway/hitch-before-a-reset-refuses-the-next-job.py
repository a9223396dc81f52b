#!/usr/bin/env python3
"""A client that never resends, and closes with a reset after a hitch, fails no other's writes.

This is reset-close-refuses-the-next-job with the cluster paused for 150 ms just before the job's last reply.
The control closes without SO_LINGER.
"""

import os
import signal
import socket
import struct
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

CREDITS = [("INCRBY", f"gold:{n}", 10) for n in range(100)]

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    job = Resp(port := cluster.gateway())
    assert job("CLIENT", "NO-RESEND", "ON") == "OK"
    servers = [pid for name, pid in cluster.pids.items() if name.startswith("memd")]
    if not CONTROL:
        job.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    data = b"".join(encode(*credit) for credit in CREDITS)
    job.socket.sendall(data[:-1])
    for _ in CREDITS[1:]:
        job.read()
    pause(*servers), job.socket.sendall(data[-1:]), time.sleep(0.15)
    for pid in servers:
        os.kill(pid, signal.SIGCONT)
    job.read(), job.replies.close(), job.socket.close()
    failed = sum(isinstance(reply, Refused) for reply in Resp(port).all(CREDITS))
verdict(failed == 0, f"the next job of {len(CREDITS)} credits had {failed} errors")
