#!/usr/bin/env python3
# Marks: test
"""When a game is killed with one write in flight, no equal write of another client fails, if either of the
two has declared that it never resends.

The game's connection is never idle, and each of its writes is the same INCR. Without the declaration the
gateway takes the connection's whole life for one pipeline that may be sent again, and refuses the first 32 of
its writes to whoever sends them. In the control the game has another counter.
"""

import socket

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    port, failed = cluster.gateway(), 0
    for declaring in range(2):
        game, other = clients = Resp(port), Resp(port)
        assert clients[declaring]("CLIENT", "NO-RESEND", "ON") == "OK"
        call = encode("INCR", "deaths" if CONTROL else f"kills:{declaring}")
        game.socket.sendall(call[:1])
        for _ in range(3000):  # The next command has always begun to arrive.
            game.socket.sendall(call[1:] + call[:1]), game.read()
        game.socket.sendall(call[1:] + call[:1]), game.socket.recv(1, socket.MSG_PEEK)
        game.replies.close(), game.socket.close()
        failed += sum(isinstance(other("INCR", f"kills:{declaring}"), Refused) for _ in range(200))
verdict(failed == 0, f"with one write in flight, {failed} writes of another client failed")
