#!/usr/bin/env python3
"""Senders that leave small replies unread do not make the gateway refuse others' large values for good.

The gateway remembers up to 32,768 unread writes for each, while the kernel holds the replies. In the control
the senders do not read the reply to their first command either.
"""
import time

from lib.gateway import encode, metric, peak_mib
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=2, silence_ms=3000) as cluster:
    other = Resp(port := cluster.gateway(buffer_memory="64MiB", metrics="127.0.0.1:9100"))
    gateway, senders = cluster.children[-1], [Resp(port) for _ in range(24)]
    assert other("SET", "save", "x" * 200_000) == "OK"
    for sender in [] if CONTROL else senders:
        sender("PING")
    for n in range(33_000):
        for at, sender in enumerate(senders):
            sender.socket.sendall(encode("SET", f"position:{at}", n))
        time.sleep(0.001)
        while n % 10 == 9 and other("GET", "position:23") != b"%d" % n:
            time.sleep(0.001)
    print(metric(9100, "buffer_bytes") / 2**20, flush=True)
    time.sleep(70)
    answers = [str(other(*c))[:80] for c in (("SET", "save", "y" * 200_000), ("GET", "save"))]
    held = metric(9100, "buffer_bytes") / 2**20
    figure = f"after 70 s of quiet the gateway holds {held:.0f} MiB, peak {peak_mib(gateway)}: {answers}"
verdict(answers[0] == "OK" and answers[1].startswith("b'y"), figure)
