#!/usr/bin/env python3
"""A bit that flips on the way from a client to a server, unnoticed by TCP, never gives a false "absent" or
costs an acknowledged value.

docs/security.md says that the checksums stop accidents in the traffic. A relay stands for the bad
switch, and flips one bit in 2% of one client's messages. On 7f6d071 a verb's header has no check
(src/verbs/wire.h:62), so a READ or WRITE goes to another address.
"""

import contextlib
import random
import socket
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Refused, Resp, isolate, verdict

isolate()
faulty, flips = False, 0


def carry(source, target, spoils):
    global flips
    with contextlib.suppress(OSError):
        while data := bytearray(source.recv(1 << 16)):
            if spoils and faulty and random.random() < 0.02:
                data[random.randrange(len(data))] ^= 1 << random.randrange(8)
                flips += 1
            target.sendall(data)
    for end in source, target:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def relay(listener, host):
    while True:
        near = listener.accept()[0]
        with contextlib.suppress(OSError):
            far = socket.create_connection((host, 7200))
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # The keepers connected earlier, and stay clean.
            for way in (near, far, faulty), (far, near, False):
                threading.Thread(target=carry, args=way, daemon=True).start()


class Relayed(ByHand):
    def boot(self, node):
        if node not in self.servers:
            return super().boot(node)
        threading.Thread(
            target=relay, args=(socket.create_server((self.ips[node], 7100)), self.ips[node]), daemon=True
        ).start()
        self.extra_server(f"{self.ips[node]}:7200")


with Relayed(silence_ms=3000) as cluster:
    keys = [f"gold:{n}" for n in range(20_000)]
    clean = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=5000))
    clean.all(("SET", key, 100) for key in keys)
    time.sleep(4)
    faulty = not CONTROL
    store, absent, gets, end = Resp(cluster.gateway(threads=1, timeout_ms=50)), 0, 0, time.monotonic() + 15
    while time.monotonic() < end:
        got = store("GET", keys[gets % len(keys)])
        absent, gets = absent + (got != b"100" and not isinstance(got, Refused)), gets + 1
    print(f"{absent} of {gets} gets of stored keys said absent, after {flips} flips")
    acknowledged, end = [], time.monotonic() + 15
    for key in keys:
        if time.monotonic() < end and store("SET", key, 250) == "OK":
            acknowledged.append(key)
    faulty = False
    time.sleep(5)
    after = clean.all(("GET", key) for key in acknowledged)
    lost = [got for got in after if got != b"250"]
    print(cluster.run("status").stdout.decode().partition("\n\n")[0], set(lost))
verdict(
    not absent and not lost,
    (
        f"{flips} flips: {absent} false absences in {gets} gets, and {len(lost)} of"
        f" {len(acknowledged)} acknowledged puts unreadable or old"
    ),
)
