#!/usr/bin/env python3
"""A write that a client sends again is not called "not applied" if its first sending was applied.

A pipeline's write is applied, the cluster stalls, and the client times out and sends all again. That fails,
because the cluster still stalls. The write is an INCRBY behind a GET, a transaction, or a conditional SET.

In the control the stall ends before the second sending, and the conditional SET is left out.
"""

import os
import signal
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

CASES = {
    "gold": [("GET", "price"), ("INCRBY", "gold", 100)],
    "gems": [("GET", "price"), ("MULTI",), ("INCRBY", "gems", 100), ("EXEC",)],
    "bag": [("SET", "bag", 100, "IFEQ", 0)],
}

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=5000) as cluster:
    check = Resp(port := cluster.gateway(timeout_ms=500))
    servers = [pid for name, pid in cluster.pids.items() if name.startswith("memd")]
    told = {}
    for key, commands in list(CASES.items())[: 2 if CONTROL else 3]:
        until(lambda: check("SET", key, 0) == "OK", 20, "the cluster serves")
        data = b"".join(encode(*command) for command in commands) + encode("GET", "last")
        first = Resp(port)
        first.socket.sendall(data[:-2])
        until(lambda: check("GET", key) == b"100", 10, "the write has been applied")
        pause(*servers)
        first.socket.sendall(data[-2:])
        time.sleep(0.3)
        first.replies.close(), first.socket.close()
        for pid in servers * CONTROL:
            os.kill(pid, signal.SIGCONT)
        reply = Resp(port).all([*commands, ("GET", "last")])[-2]
        told[key] = reply.split()[0] if isinstance(reply, Refused) else reply
        for pid in servers:
            os.kill(pid, signal.SIGCONT)
verdict(set(told.values()) == {"UNKNOWN"}, f"the resends of writes that had been applied got {told}")
