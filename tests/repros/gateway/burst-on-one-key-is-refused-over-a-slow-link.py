#!/usr/bin/env python3
"""Twenty INCRs of one key that come together are all served by a gateway whose servers are 80 ms away.

There is no fault, no timeout and no close. If a key's first eight rounds have one write each, the ninth write
waits for eight others in turn. In the control each INCR has a key of its own.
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
ROUND_TRIP, COUNT = 0.08, 20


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
    return games[n]("INCR", f"kills:{n * CONTROL}"), time.monotonic() - began


with Distant(shards=1, silence_ms=3000) as cluster, ThreadPoolExecutor(COUNT) as pool:
    port = cluster.gateway(threads=1)
    games, results = [Resp(port) for _ in range(COUNT)], []
    until(lambda: games[0]("SET", "kills:0", 0) == "OK", 30, "the cluster takes writes")
    for _ in range(3):
        time.sleep(1)
        began = time.monotonic()
        alone = count(0)[1]
        began = time.monotonic()
        results += pool.map(count, range(COUNT))
errors = [reply.split()[0] for reply, _ in results if isinstance(reply, Refused)]
verdict(
    not errors,
    f"{len(errors)} of {len(results)} INCRs failed, {errors.count('UNKNOWN')} as UNKNOWN; "
    f"the slowest took {max(wait for _, wait in results):.2f} s, and one alone {alone:.2f} s",
)
