#!/usr/bin/env python3
"""A MULTI that writes and publishes does both or neither, through a failover of well under 10 s.

Items: P4, P89 and P99. One server falls silent, and is dropped after 3 s. Only the write waits past the
gateway's timeout for that. Where the key's shard is sound and the channel's is not, the write is applied, and
the message is given up after 2 s. The client repeats its ONCE, as the manual says, and gets REPEATED and no
message. In the control the gateway's timeout outlasts the failover.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import in_background, pause
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
ORDERS, heard = 32, []


def buy(n):
    order = [("MULTI",), ("INCR", f"swords:{n}"), ("PUBLISH", f"player:{n}", n), ("ONCE", n, "EXEC")]
    while isinstance(reply := shops[n].all(order)[-1], Refused):
        time.sleep(0.1)
    return reply


def listen():
    with contextlib.suppress(OSError):
        while True:
            heard.append(int(subscriber.read()[2]))


with Cluster(memory="256MiB", shards=4, silence_ms=3000) as cluster:
    port = cluster.gateway(**({"timeout_ms": 10_000} if CONTROL else {}))
    shops, subscriber = [Resp(port) for _ in range(ORDERS)], Resp(port)
    subscriber.socket.settimeout(None)
    subscriber.all(("SUBSCRIBE", f"player:{n}") for n in range(ORDERS))
    in_background(listen)
    pause(cluster.pids[cluster.node_at(cluster.home())])
    replies = list(ThreadPoolExecutor(ORDERS).map(buy, range(ORDERS)))
    time.sleep(4)
    assert shops[0]("MGET", *(f"swords:{n}" for n in range(ORDERS))) == [b"1"] * ORDERS
verdict(
    sorted(heard) == list(range(ORDERS)),
    f"{ORDERS} orders were applied, {replies.count('REPEATED')} got REPEATED, and {len(heard)} were heard of",
)
