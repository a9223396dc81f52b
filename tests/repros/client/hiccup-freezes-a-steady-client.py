#!/usr/bin/env python3
"""A gateway that is held up for 0.2 s serves a steady client again at once, and refuses nothing.

The client has one connection for all its
players, as ioredis and Lettuce do, sends a SET of 2 KB every 5 ms, has no timeout, and never closes.

In the control the values have 20 bytes, so less than 16 KiB gather. With --no-pause nothing is held up.
"""

import os
import signal
import sys
import time

from lib.gateway import encode, in_background, pause
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=2, silence_ms=3000) as cluster:
    port = cluster.gateway()
    gateway, rounds = cluster.children[-1], []
    for _ in range(3):
        game, sent, answers = Resp(port), [], []

        def send():
            for n in range(700):
                sent.append(time.monotonic())
                game.socket.sendall(encode("SET", f"player:{n}", "x" * (20 if CONTROL else 2000)))
                time.sleep(0.005)

        def hiccup():
            time.sleep(0.5)
            pause(gateway.pid), time.sleep(0.2), os.kill(gateway.pid, signal.SIGCONT)

        in_background(send), "--no-pause" in sys.argv or in_background(hiccup)
        for n in range(700):
            answers.append((game.read(), time.monotonic() - sent[n]))
        refused = [reply for reply, _ in answers if isinstance(reply, Refused)]
        rounds.append(len(refused))
        print(f"longest wait {max(wait for _, wait in answers):.2f} s, {len(refused)} refused", *refused[:1])
verdict(not any(rounds), f"of 700 SETs, {rounds} were refused")
