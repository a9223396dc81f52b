#!/usr/bin/env python3
"""A write whose client has closed its connection leaves no key after that client's FLUSHDB has ended OK.

There is no fault. A client gives up on a long MSET of new keys, closes, and cleans up with a FLUSHDB. Its
scan waits for no hold, so it misses the keys that the MSET has yet to store. In the control the client waits
for the MSET's reply.
"""

import sys
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()

with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    port = cluster.gateway(timeout_ms=12_000, unordered=True)
    job, cleaner = Resp(port), Resp(port)
    job.socket.sendall(encode("MSET", *(word for n in range(100_000) for word in (f"ban:{n}", 1))))
    until(lambda: cleaner("GET", "ban:0"), 10, "the MSET has begun")
    if CONTROL:
        job.read()
    job.replies.close(), job.socket.close()
    time.sleep(0.05)
    if (reply := cleaner("FLUSHDB")) != "OK":
        sys.exit(f"the flush got {reply}")
    left = cleaner("DBSIZE")
verdict(not left, f"{left} keys were there after a FLUSHDB that began when their writer had closed")
