#!/usr/bin/env python3
"""Once a client has timed out and closed its connection, its other saves do not undo what it stores next.

The game closes as ioredis's disconnect() does: it ends its sending, and drops what still comes. It has
pipelined five saves while the home is silent, gives up after 300 ms, and 50 ms later stores a purchase
through the same gateway, which is confirmed. The gateway has seen the close and knows that the client has
timed out. But it lets the rest of the pipeline run if that has ONCE or CLIENT NO-RESEND ON, which are the two
that the manual advises, and it holds only the key of the first. In the control the saves are bare SETs, which
the guard refuses.
"""

import os
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import encode, in_background, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

WAYS = ["ONCE", "NO-RESEND"] * 4

isolate()


def connect(way):
    game = Resp(port)
    game("CLIENT", "NO-RESEND", "ON" if way == "NO-RESEND" and not CONTROL else "OFF")
    return game


def play(player):
    """Returns the key of a purchase that was confirmed."""
    game, keys = games[player], [f"inventory:{player}:{n}" for n in range(5)]
    once = ("ONCE", "save-1") if WAYS[player] == "ONCE" and not CONTROL else ()
    game.socket.sendall(b"".join(encode(*once, "SET", key, "apple") for key in keys))
    time.sleep(0.3)
    game.socket.shutdown(socket.SHUT_WR)
    dropping = in_background(game.replies.read)
    time.sleep(0.05)
    is_stored = Resp(port)("SET", keys[-1], "apple,sword") == "OK"
    dropping.join()
    return keys[-1] if is_stored else None


with Cluster(memory="256MiB", shards=1) as cluster, ThreadPoolExecutor(len(WAYS)) as pool:
    port = cluster.gateway(threads=2, timeout_ms=5000)
    games = [connect(way) for way in WAYS]
    pause(home := cluster.pids[cluster.node_at(cluster.home())])
    bought = [(way, key) for way, key in zip(WAYS, pool.map(play, range(len(WAYS)))) if key]
    os.kill(home, signal.SIGCONT)
    lost = [way for way, key in bought if Resp(port)("GET", key) != b"apple,sword"]
if not bought:
    sys.exit("no purchase was confirmed")
verdict(
    not lost,
    f"{len(lost)} of {len(bought)} swords that were stored after the close were gone: "
    f"{lost.count('ONCE')} behind ONCE and {lost.count('NO-RESEND')} behind CLIENT NO-RESEND",
)
