#!/usr/bin/env python3
# Marks: open
"""A write that a client has given up on does not undo what it stores next through another gateway.

A gateway stalls within a long MSET. The client closes, and stores a purchase in the MSET's last key through a
second gateway. The first resumes and overwrites it. In the control the client awaits the MSET's reply.
"""

import signal
import sys
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
KEYS = [f"inventory:{n}" for n in range(100_000)]

with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    first, stalling = cluster.gateway(timeout_ms=12_000), cluster.children[-1]
    second = cluster.gateway(timeout_ms=12_000)
    save, game = Resp(first), Resp(second)
    save.socket.sendall(encode("MSET", *(word for key in KEYS for word in (key, "apple"))))
    until(lambda: game("GET", KEYS[0]), 10, "the MSET has begun")
    if CONTROL:
        save.read()
    pause(stalling.pid)
    if not CONTROL and Resp(second)("GET", KEYS[-1]) is not None:
        sys.exit("the stall came too late")
    save.replies.close(), save.socket.close()
    game.socket.sendall(encode("SET", KEYS[-1], "apple,sword"))
    if (reply := game.read()) != "OK":
        sys.exit(f"the purchase got {reply}")
    stalling.send_signal(signal.SIGCONT)
    time.sleep(1)
    inventory = Resp(first)("GET", KEYS[-1])  # There a read waits for the write of a client that has left.
    if inventory not in (b"apple", b"apple,sword"):
        sys.exit(f"the last read got {inventory}")
verdict(inventory == b"apple,sword", f"the inventory was {inventory} after the sword's SET had ended OK")
