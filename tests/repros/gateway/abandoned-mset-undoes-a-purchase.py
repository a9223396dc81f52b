#!/usr/bin/env python3
"""A write that a client has given up on does not undo what it stores next through another gateway.

Items: A6, L35, C7, P14 and P86. A gateway with default settings stalls for a second within an MSET of 20,000
keys. The client closes, and stores a purchase in the MSET's last key through a second gateway, or with --same
through the same one. A refusal of the MSET would be right. In the control the client awaits the MSET's reply.
"""

import signal
import sys
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
undone = stalls = 0
with Cluster(memory="256MiB") as cluster:
    first, stalling = cluster.gateway(), cluster.children[-1]
    watcher = Resp(second := cluster.gateway())
    for turn in range(8):
        keys = [f"inventory:{turn}:{n}" for n in range(20_000)]
        save, game = Resp(first), Resp(first if "--same" in sys.argv else second)
        game("PING"), save.socket.sendall(encode("MSET", *(word for key in keys for word in (key, "apple"))))
        end = time.monotonic() + 3
        while not watcher("GET", keys[0]) and time.monotonic() < end:
            pass
        if CONTROL:
            save.read()
        pause(stalling.pid)
        stalls += watcher("GET", keys[-1]) is None
        save.replies.close(), save.socket.close()
        game.socket.sendall(encode("SET", keys[-1], "apple,sword"))
        time.sleep(1), stalling.send_signal(signal.SIGCONT)
        reply = game.read()
        time.sleep(1.5)
        undone += reply == "OK" and Resp(first)("GET", keys[-1]) == b"apple"
assert stalls or CONTROL
verdict(not undone, f"{undone} confirmed purchases were undone in {stalls} stalls within the MSET")
