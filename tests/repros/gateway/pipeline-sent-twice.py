#!/usr/bin/env python3
"""A long pipeline applies each INCRBY once for a client that, like current Redis clients, sends it again
after a timeout of 5 s.
"""

import contextlib
import os
import socket
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, verdict

isolate()
PLAYERS, SECONDS = 20_000 if CONTROL else 300_000, 25
threading.excepthook = lambda _: None


def pump(source, sink, delay):
    with contextlib.closing(sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 20):
            time.sleep(delay)
            sink.sendall(data)


def relay(listener, server):
    """Adds 0.5 ms to a round trip, as a data centre's network does."""
    while True:
        near = listener.accept()[0]
        with contextlib.suppress(OSError):
            far = socket.create_connection(server)
            for way in (near, far, 0.0004), (far, near, 0):
                threading.Thread(target=pump, args=way, daemon=True).start()


class Distant(ByHand):
    def boot(self, node):
        if node not in self.servers:
            return super().boot(node)
        self.extra_server(f"{self.ips[node]}:7200")
        listener = socket.create_server((self.ips[node], 7100))
        if os.fork() == 0:  # It ends with the namespace.
            relay(listener, (self.ips[node], 7200))


with Distant() as cluster:
    port = cluster.gateway()
    names = [b"gold:%d" % n for n in range(PLAYERS)]
    pipeline = b"".join(
        b"*3\r\n$6\r\nINCRBY\r\n$%d\r\n%s\r\n$3\r\n100\r\n" % (len(name), name) for name in names
    )
    sends, replies, end = 0, [], time.monotonic() + SECONDS
    while len(replies) < PLAYERS and time.monotonic() < end:
        client, replies, sends, doing = Resp(port), [], sends + 1, "sending"
        client.socket.settimeout(5)
        try:
            client.socket.sendall(pipeline)
            doing = "reading"
            while len(replies) < PLAYERS and time.monotonic() < end:
                replies.append(client.read())
        except OSError as error:
            print(f"send {sends}: {error}, while {doing}")
        client.replies.close(), client.socket.close()
    gold = [int(got or 0) for got in Resp(port).all(("GET", name) for name in names[:200])]
lost = sum(reply == 100 and got != 100 for reply, got in zip(replies, gold))
verdict(
    max(gold) <= 100 and not lost and len(replies) > 0,
    f"a player has {max(gold)} gold after one INCRBY of 100; sends: {sends}",
)
