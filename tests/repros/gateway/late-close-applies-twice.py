#!/usr/bin/env python3
"""A write is applied once although its client, having timed out, is slow to close its socket.

The cluster stalls for 0.3 s, and the client gives up after 0.2 s. The reply arrives before the client has
closed, and stays unread. One client closes 0.3 s later. Another sends one more command, and closes at once.

In the control both close as they give up.
"""

import os
import signal
import socket
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    port, left = cluster.gateway(), {}
    servers = [pid for name, pid in cluster.pids.items() if name.startswith("memd")]
    for case in "slow", "busy":
        first = Resp(port)
        assert first("SET", case, 0) == "OK"
        pause(*servers)
        first.socket.sendall(encode("INCRBY", case, 100))
        time.sleep(0.2)
        if CONTROL:
            first.replies.close(), first.socket.close()
        time.sleep(0.1)
        for pid in servers:
            os.kill(pid, signal.SIGCONT)
        if not CONTROL:
            first.socket.recv(1, socket.MSG_PEEK)
            first.socket.sendall(encode("PING")) if case == "busy" else time.sleep(0.3)
            first.replies.close(), first.socket.close()
        Resp(port)("INCRBY", case, 100)
        time.sleep(0.5)  # The first sending may still be under way.
        left[case] = int(Resp(port)("GET", case))
verdict(set(left.values()) == {100}, f"one INCRBY 100 left {left}")
