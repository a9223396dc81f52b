#!/usr/bin/env python3
"""A conditional SET that was applied is not called "not applied" when its resend overtakes the first close.

The SET is applied, and the cluster stalls on a read behind it. The client times out, but its close waits
behind 40 MB of saves. It sends all again on a shared connection, where an older read then fails.

In the control there are no saves, so the gateway sees the close at once.
"""

import contextlib
import time

from lib.gateway import encode, in_background, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=10000) as cluster:
    port = cluster.gateway(timeout_ms=3000, buffer_memory="128MiB")
    first, shared = Resp(port), Resp(port)
    assert first("SET", "bag", 0) == "OK"
    purchase = encode("SET", "bag", 100, "IFEQ", 0)
    saves = encode("SET", "save", b"x" * 10**6) * (0 if CONTROL else 40)
    pipeline = purchase + encode("GET", "price") + encode("PING") + saves
    first.socket.sendall(pipeline[: len(purchase) + 1])
    assert first.read() == "OK"
    pause(*(pid for name, pid in cluster.pids.items() if name.startswith("memd")))
    shared.socket.sendall(encode("GET", "news"))
    time.sleep(1)
    first.socket.settimeout(0.5)
    with contextlib.suppress(TimeoutError):
        first.socket.sendall(pipeline[len(purchase) + 1 :])
        first.socket.recv(1)
    first.replies.close(), first.socket.close()
    in_background(shared.socket.sendall, pipeline)
    told = [shared.read() for _ in range(2)][1]
verdict(told.startswith("UNKNOWN"), f"the resend of a purchase that had been applied got {told}")
