#!/usr/bin/env python3
"""Fifty INCRs a second of one key are all served by a gateway whose servers are 30 ms away.

There is no fault, no timeout and no close. A write waits until those that came 50 ms before it have ended.
Where a write takes longer than that, each serves less than arrives meanwhile, so the wait grows until
commands get UNAVAILABLE. In the control each INCR has a key of its own.
"""

import contextlib
import multiprocessing
import queue
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from lib.byhand import ByHand
from lib.gateway import copy, in_background
from lib.harness import CONTROL, Refused, Resp, isolate, until, verdict

isolate()
ROUND_TRIP, RATE, COUNT = 0.03, 50, 1000


def deliver(line, sink):
    with contextlib.suppress(OSError):
        for due, data in iter(line.get, None):
            time.sleep(max(due - time.monotonic(), 0)), sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def delay(source, sink):
    in_background(deliver, line := queue.SimpleQueue(), sink)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            line.put((time.monotonic() + ROUND_TRIP, data))
    line.put(None)


def relay(listener, host):
    while True:
        with contextlib.suppress(OSError):
            near, far = listener.accept()[0], socket.create_connection((host, 7200))
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            in_background(copy, near, far), in_background(delay, far, near)


class Distant(ByHand):
    def boot(self, node):
        if node not in self.servers:
            return super().boot(node)
        self.extra_server(f"{self.ips[node]}:7200")
        listener = socket.create_server((self.ips[node], 7100))
        self.children.append(multiprocessing.Process(target=relay, args=(listener, self.ips[node])))
        self.children[-1].start()


def count(n):
    time.sleep(max(began + n / RATE - time.monotonic(), 0))
    return games[n]("INCR", f"kills:{n * CONTROL}"), time.monotonic() - began - n / RATE


with Distant(shards=1, silence_ms=3000) as cluster, ThreadPoolExecutor(200) as pool:
    port = cluster.gateway(threads=1)
    games = [Resp(port) for _ in range(COUNT)]
    until(lambda: games[0]("SET", "kills:0", 0) == "OK", 30, "the cluster takes writes")
    began = time.monotonic()
    replies, waits = zip(*pool.map(count, range(COUNT)))
errors = [reply.split()[0] for reply in replies if isinstance(reply, Refused)]
verdict(
    not errors,
    f"{len(errors)} of {COUNT} INCRs failed, {errors.count('UNKNOWN')} as UNKNOWN; "
    f"the slowest took {max(waits):.2f} s",
)
