#!/usr/bin/env python3
"""Once a client has closed its connection, the rest of its pipeline does not undo what it stores next.

There is no fault. A game saves 3,000 inventories of 5 KB in one pipeline of bare SETs, which the gateway has
read whole. The connection is shared, so a GET goes out now and then. After a tenth of the replies the game
closes as ioredis's disconnect() does: it ends its sending, and drops what still comes. Through the same
gateway it then stores purchases, which are confirmed and read back. The gateway has seen the close, but runs
the rest of the pipeline, and holds only the key of the command that is next. In the control the game closes
both ways. `--redis` runs the same against redis-server, which passes.
"""

import socket
import subprocess
import sys
import time

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

SAVES, ROUNDS, OLD = 3000, 3, "apple," * 850

isolate()
with Cluster(memory="512MiB", silence_ms=3000) as cluster:
    if "--redis" in sys.argv:
        cluster.spawn("redis-server", "--port", port := 6390, "--save", "", stdout=subprocess.DEVNULL)
    else:
        port = cluster.gateway(threads=2, buffer_memory="1GiB")
    bought = lost = 0
    for round in range(ROUNDS):
        keys = [f"inventory:{round}:{player}" for player in range(SAVES)]
        old = until(lambda: Resp(port), 5, "it listens")
        old.socket.sendall(b"".join(encode("SET", key, OLD) for key in keys))
        for _ in range(SAVES // 100):
            for _ in range(10):
                old.read()
            old.socket.sendall(encode("GET", "price"))
        old.socket.shutdown(socket.SHUT_WR)
        if CONTROL:
            old.replies.close(), old.socket.close()
        dropping = in_background(old.socket.fileno if CONTROL else old.replies.read)
        time.sleep(0.05)
        new = Resp(port)
        stored = [
            key for key in keys[-20:] if new("SET", key, "sword") == "OK" and new("GET", key) == b"sword"
        ]
        dropping.join(), time.sleep(1)
        bought, lost = bought + len(stored), lost + sum(new("GET", key) != b"sword" for key in stored)
if not bought:
    sys.exit("no purchase was confirmed")
verdict(not lost, f"{lost} of {bought} swords that were stored and read back after the close were gone")
