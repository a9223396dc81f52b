#!/usr/bin/env python3
"""A client that closes seconds after it has read its last reply fails no other's write.

The gateway asks a stalled client's socket ever more rarely, up to 10 s apart. Here the reply is read after
7 s, and an orderly close comes 4 s later, before the next look. In the control the reply is read at once.
"""
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    job = Resp(port := cluster.gateway())
    job("PING"), job.socket.sendall(encode("INCR", "matches"))
    time.sleep(0 if CONTROL else 7)
    assert job.read() == 1
    time.sleep(4), job.replies.close(), job.socket.close(), time.sleep(0.1)
    answer = Resp(port)("INCR", "matches")
verdict(not isinstance(answer, Refused), f"another client's INCR got {answer}")
