#!/usr/bin/env python3
"""A write with IFEQ that a client has given up on does not undo what it stores next through another gateway.

A gateway stalls with a save unread. The client closes, and stores a purchase through a second gateway. Then
the first resumes. A plain SET could now overwrite the purchase, as on Redis. In the control nothing is
purchased, and the save must land.
"""

import signal
import socket

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    first, stalling = cluster.gateway(timeout_ms=12_000), cluster.children[-1]
    save, game = Resp(first), Resp(cluster.gateway(timeout_ms=12_000))
    assert save("SET", "inventory:ann", "stick") == "OK"
    pause(stalling.pid)
    save.socket.sendall(encode("SET", "inventory:ann", "apple", "IFEQ", "stick"))
    save.socket.shutdown(socket.SHUT_WR)
    assert CONTROL or game("SET", "inventory:ann", "stick,sword", "IFEQ", "stick") == "OK"
    stalling.send_signal(signal.SIGCONT)
    save.replies.read()  # The gateway closes once it has run the save.
    inventory = game("GET", "inventory:ann")
verdict(inventory == (b"apple" if CONTROL else b"stick,sword"), f"the inventory is {inventory}")
