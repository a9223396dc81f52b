#!/usr/bin/env python3
# Marks: open
"""Subscribers that read nothing do not hold up a subscriber that reads, nor other connections' writes.

A gateway with its default memory has 300 subscribers that have stopped reading, and one that reads. Another
client publishes four messages of 2 MB and then a short one. The reader must have them all within 15 s, and a
SET of 100 kB must work. In the control the 300 are subscribed to another channel.
"""

import contextlib
import socket
import time

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Resp, isolate_with_package, verdict

tessera = isolate_with_package()


def hear():
    with contextlib.suppress(OSError):
        while True:
            heard.append(reader.read()[0])


with Cluster(memory="256MiB") as cluster, tessera.Client(cluster.dir / "cluster.toml") as publisher:
    port, deaf, heard = cluster.gateway(threads=2, buffer_memory="1GiB"), [], []
    for _ in range(300):
        deaf.append(socket.create_connection(("127.0.0.1", port)))
        deaf[-1].sendall(encode("SUBSCRIBE", "other" if CONTROL else "maps")), deaf[-1].recv(100)
    reader = Resp(port)
    reader("SUBSCRIBE", "maps"), reader.socket.settimeout(None)
    in_background(hear)
    for message in [b"m" * 2_000_000] * 4 + [b"start"]:
        publisher.publish("maps", message), time.sleep(0.5)
    sent = time.monotonic()
    while len(heard) < 5 and time.monotonic() < sent + 15:
        time.sleep(0.1)
    count, waited, saved = len(heard), time.monotonic() - sent, Resp(port)("SET", "save", b"s" * 100_000)
verdict(
    count == 5 and saved == "OK",
    f"{waited:.0f} s after the last message the reader had {count} of 5, and a SET of 100 kB answered"
    f" {saved}",
)
