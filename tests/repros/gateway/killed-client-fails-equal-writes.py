#!/usr/bin/env python3
# Marks: open
"""When a game is killed with one write in flight, at most one equal write of another client fails.

The game's connection is never idle, and each of its writes is the same INCR. The gateway takes the
connection's whole life for one pipeline that may be sent again, and refuses the first 32 of its writes to
whoever sends them. In the control the game has another counter.
"""

import socket

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    game, other = Resp(port := cluster.gateway()), Resp(port)
    call = encode("INCR", "deaths" if CONTROL else "kills")
    game.socket.sendall(call[:1])
    for _ in range(3000):  # The next command has always begun to arrive.
        game.socket.sendall(call[1:] + call[:1]), game.read()
    game.socket.sendall(call[1:] + call[:1]), game.socket.recv(1, socket.MSG_PEEK)
    game.replies.close(), game.socket.close()
    failed = sum(isinstance(other("INCR", "kills"), Refused) for _ in range(200))
verdict(failed <= 1, f"with one write in flight, {failed} writes of another client failed")
