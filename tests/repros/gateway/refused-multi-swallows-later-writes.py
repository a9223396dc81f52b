#!/usr/bin/env python3
# Marks: open
"""A MULTI that answers UNAVAILABLE has had no effect, so it can be sent again, and later writes run.

The home stalls past the gateway's timeout while a MULTI waits behind a GET on a shared connection. One client
sends the MULTI again, as the manual says. Another gives that transaction up, and saves. In the control the
command behind the GET is a PING.
"""

import os
import signal

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    port = cluster.gateway(timeout_ms=300)
    patient, hasty, other = (Resp(port) for _ in range(3))
    pause(home := cluster.pids[cluster.node_at(cluster.home())])
    for client in patient, hasty:
        replies = client.all([("SET", "seen", 1), ("PING" if CONTROL else "MULTI",)])
        assert CONTROL or replies[1].startswith("UNAVAILABLE"), replies
    os.kill(home, signal.SIGCONT)
    cluster.wait_whole()
    again = patient.all([("MULTI",), ("SET", "shield", "ann"), ("EXEC",)])
    saved, stored = hasty("SET", "sword", "ann"), other("GET", "sword")
verdict(
    again[-1] == ["OK"] and stored == b"ann",
    f"the repeat got {again}; the other's save got {saved}, and its key is {stored}",
)
