#!/usr/bin/env python3
"""A MULTI that answers UNAVAILABLE can be sent again, and swallows no later write.

The home stalls past the gateway's timeout while a MULTI waits behind a SET on a shared connection. One client
sends the MULTI again, as the manual says. Another gives that transaction up, and saves. That save may be a
late part of the transaction, so it must get an error, and work after a DISCARD. In the control the command
behind the SET is a PING.
"""

import os
import signal

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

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
    saved = hasty("SET", "sword", "ann")
    if isinstance(saved, Refused) and other("GET", "sword") is None:
        saved = hasty.all([("DISCARD",), ("SET", "sword", "ann")])[1]
    stored = other("GET", "sword")
verdict(
    again[-1] == ["OK"] and stored == b"ann",
    f"the repeat got {again}; the other's save got {saved}, and its key is {stored}",
)
