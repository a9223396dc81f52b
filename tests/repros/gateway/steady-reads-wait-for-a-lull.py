#!/usr/bin/env python3
"""GETs that come steadily on one connection are each answered within a few round trips, and so well within
the gateway's timeout.

Promise G4 (docs/gateway.md: a command waits at most --timeout-ms, and "pipelined reads overlap, and
then each key's version is checked in one more round trip").

The trigger is a client that shares one connection and sends each command when it is made, as ioredis
and node-redis do, at a pace at which the next GET leaves before the last has been answered. Here that
is one GET a tick at 60 Hz, with the servers 20 ms away in each direction (the slow link of
docs/promises.md). No key changes and nothing fails. The control gives the gateway --unordered.
Arguments change the delay in ms and the GETs a second: with `1 1000`, GETs of 3 ms take a quarter of a
second.

The cause is src/gateway/pipeline.cpp:262. A read that overlapped an earlier one must be confirmed, but
confirmations start only when no read at all is running, and new reads keep being admitted. So every
reply waits until 256 have gathered (:118).
"""

import asyncio
import contextlib
import os
import socket
import statistics
import sys
import time


from lib.byhand import ByHand
from lib.gateway import encode, in_background
from lib.harness import CONTROL, Resp, isolate, until, verdict

isolate()
DELAY_MS, RATE = [float(word) for word in sys.argv[1:] if word != "--control"] or (20, 60)
SECONDS, KEYS = 10, [f"player:{n}" for n in range(100)]


async def carry(source, sink):
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await source.read(1 << 20):
            loop.call_later(DELAY_MS / 1000, sink.write, data)
    loop.call_later(DELAY_MS / 1000, sink.close)


async def relay(listener, server):
    async def serve(from_near, to_near):
        from_far, to_far = await asyncio.open_connection(*server)
        await asyncio.gather(carry(from_near, to_far), carry(from_far, to_near))

    await (await asyncio.start_server(serve, sock=listener)).serve_forever()


class Far(ByHand):
    def boot(self, node):
        if node not in self.servers:
            return super().boot(node)
        self.extra_server(f"{self.ips[node]}:7200")
        listener = socket.create_server((self.ips[node], 7100))
        if os.fork() == 0:  # It ends with the namespace.
            asyncio.run(relay(listener, (self.ips[node], 7200)))


def send(store, times):
    start = time.monotonic()
    for tick in range(int(SECONDS * RATE)):
        time.sleep(max(start + tick / RATE - time.monotonic(), 0))
        times.append(time.monotonic())
        store.socket.sendall(encode("GET", KEYS[tick % len(KEYS)]))


with Far() as cluster:
    loader = Resp(cluster.gateway(threads=1, unordered=True))
    until(lambda: set(loader.all(("SET", key, "ann") for key in KEYS)) == {"OK"}, 20, "the keys load")
    store = Resp(cluster.gateway(threads=1, **({"unordered": True} if CONTROL else {})))
    store("MGET", *KEYS)
    start = time.monotonic()
    store("GET", KEYS[0])
    alone, sent, waits = time.monotonic() - start, [], []
    in_background(send, store, sent)
    for tick in range(int(SECONDS * RATE)):
        if (reply := store.read()) != b"ann":
            verdict(False, f"a GET gave {reply}")
        waits.append(time.monotonic() - sent[tick])
verdict(
    max(waits) < 2,
    (
        f"a GET alone takes {alone * 1000:.0f} ms; at {RATE:.0f} a second the median is "
        f"{statistics.median(waits) * 1000:.0f} ms and the longest {max(waits) * 1000:.0f} ms"
    ),
)
