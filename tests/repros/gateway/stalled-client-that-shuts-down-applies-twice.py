#!/usr/bin/env python3
"""A Redis client on the gateway's machine that stalls past its timeout, with its reply unread, applies its
write once, although it calls shutdown() before close().

The gateway then sees the end of the stream before the reset. In the control the client only calls close().
"""

import socket
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

ROUNDS = 40
isolate()
with Cluster(servers=3, code="2+1", shards=1, memory="256MiB", silence_ms=3000) as cluster:
    other, twice = Resp(port := cluster.gateway(threads=2)), 0
    for run in range(ROUNDS):
        (client := Resp(port))("PING")
        client.replies.close()
        client.socket.sendall(b"INCR gold:%d\r\n" % run)
        time.sleep(0.5)
        if not CONTROL:
            client.socket.shutdown(socket.SHUT_RDWR)
        client.socket.close()
        Resp(port)("INCR", f"gold:{run}")
        twice += other("GET", f"gold:{run}") == b"2"
verdict(twice == 0, f"{twice} of {ROUNDS} resends applied twice")
