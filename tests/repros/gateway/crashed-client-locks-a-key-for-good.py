#!/usr/bin/env python3
# Marks: test
"""The keys of a client that leaves in the middle of its pipelines stay usable through the gateway.

Four connections each send GETs and INCRs of one key, and then close with a reply unread, as when their game
crashes. A connection whose next write is waiting holds that key. If it learns of the reset as it sends a
reply, it ends at once, and nothing releases the hold. Every command on the key then gets UNAVAILABLE until
the gateway is restarted. In the control the game reads its replies first.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
KEYS = [f"gold:{n}" for n in range(300)]

with Cluster(memory="256MiB", silence_ms=3000) as cluster, ThreadPoolExecutor(len(KEYS)) as pool:
    port = cluster.gateway(threads=2)
    for key in KEYS:
        game = [Resp(port) for _ in range(4)]
        for each in game:
            each.socket.sendall(encode("PING")), each.socket.recv(1, socket.MSG_PEEK)
        for each in game:
            each.socket.sendall(encode("PING") + (encode("INCR", key) + encode("GET", key)) * 5)
        for each in game:
            for _ in range(12 * CONTROL):
                each.read()
            each.replies.close(), each.socket.close()
    time.sleep(12)
    replies = pool.map(lambda key: Resp(port)("GET", key), KEYS)
    errors = [reply for reply in replies if isinstance(reply, Refused)]
verdict(
    not errors,
    f"{len(errors)} of {len(KEYS)} keys were unreadable 12 s after their client had left {errors[:1]}",
)
