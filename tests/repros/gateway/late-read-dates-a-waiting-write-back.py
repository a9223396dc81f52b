#!/usr/bin/env python3
"""A write whose client has timed out and closed does not undo its next one through the same gateway.

A home is paused for a moment, so an MSET of two keys times out. The client closes, connects again, and sends
a SET of one key, which waits for the MSET. Another client's script then takes the gateway's thread for 250
ms, during which a PING follows the SET. The gateway dates the SET back by the time for which the PING lay
unread, and so puts it before the MSET. The control sends the PING after the script.
"""

import os
import signal
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

SLOW = "local began = os.clock() while os.clock() - began < 0.25 do end"
ROUNDS = 4

isolate()
undone = 0
with Cluster(memory="256MiB") as cluster:
    port = cluster.gateway(threads=1)
    for n in range(ROUNDS):
        save, rank = f"save:{n}{{@0}}", f"rank:{n}{{@0}}"
        first, other = Resp(port), Resp(port)
        home = cluster.pids[cluster.node_at(cluster.home())]
        pause(home)
        first.socket.sendall(encode("MSET", save, "old", rank, "old"))
        time.sleep(0.11)
        first.replies.close(), first.socket.close()
        second = Resp(port)
        second.socket.sendall(encode("SET", save, "new"))
        time.sleep(0.02)
        other.socket.sendall(encode("EVAL", SLOW, 0))
        time.sleep(0.02)
        if CONTROL:
            other.read()
        second.socket.sendall(encode("PING"))
        if not CONTROL:
            other.read()
        time.sleep(0.01)
        os.kill(home, signal.SIGCONT)
        assert [second.read(), second.read()] == ["OK", "PONG"]
        cluster.wait_whole()
        undone += second("GET", save) == b"old"
verdict(not undone, f"{undone} of {ROUNDS} acknowledged SETs were undone by an MSET that had timed out")
