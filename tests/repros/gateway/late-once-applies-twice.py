#!/usr/bin/env python3
# Marks: long
"""A purchase with ONCE is applied once, however long its first sending waits in a connection that stays in
use.

There is no fault. A game shares one connection, as ioredis does, and a purchase goes out behind a BLPOP. The
game gives up on it after a second, as commandTimeout does, and buys through another connection. It goes on
sending a PING every 20 s on the first. A job comes after the key has forgotten the id, and the first sending
then runs, because the gateway dates it by the connection's latest byte. A second gateway is frozen for as
long, with no BLPOP. In the control there are no PINGs, and the gateways refuse the old commands. This takes
16 minutes.
"""

import os
import signal
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()


def credit(key):
    return "ONCE", "order-7", "INCRBY", key, 100


with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    port = cluster.gateway(threads=1, timeout_ms=10_000)
    blocked, other = Resp(port), Resp(port)
    frozen = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    assert frozen("PING") == "PONG"
    pause(frozen_pid := cluster.children[-1].pid)
    blocked.socket.sendall(encode("BLPOP", "jobs", 0) + encode(*credit("gold:ann")))
    frozen.socket.sendall(encode(*credit("gold:bo")))
    time.sleep(1)
    assert other(*credit("gold:ann")) == other(*credit("gold:bo")) == 100
    for _ in range(46):
        time.sleep(20)
        for connection in () if CONTROL else (blocked, frozen):
            connection.socket.sendall(encode("PING"))
    os.kill(frozen_pid, signal.SIGCONT)
    other("RPUSH", "jobs", "job")
    assert blocked.read() == [b"jobs", b"job"]
    late = [str(connection.read())[:40] for connection in (blocked, frozen)]
    gold = [int(each) for each in other("MGET", "gold:ann", "gold:bo")]
verdict(
    gold == [100, 100],
    f"one INCRBY 100 left {gold[0]} behind a BLPOP and {gold[1]} in a frozen gateway; the first sendings"
    f" got {late}",
)
