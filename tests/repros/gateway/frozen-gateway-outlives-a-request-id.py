#!/usr/bin/env python3
# Marks: long
"""A purchase with ONCE is applied once, although its first sending lies in a frozen gateway until the key has
forgotten its id.

The game gives up after a second, and buys through another gateway. In the control the freeze lasts 20 s. This
takes 16 minutes.
"""

import os
import signal
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

CREDIT = ("ONCE", "order-7", "INCRBY", "gold", 100)

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    first = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    frozen = cluster.children[-1]
    second = Resp(cluster.gateway(threads=1))
    assert first("SET", "gold", 0) == "OK"
    frozen.send_signal(signal.SIGSTOP)
    os.waitpid(frozen.pid, os.WUNTRACED)
    first.socket.sendall(encode(*CREDIT))
    time.sleep(1)
    assert second(*CREDIT) == 100
    time.sleep(20 if CONTROL else 910)
    frozen.send_signal(signal.SIGCONT)
    late = first.read()
    gold = int(second("GET", "gold"))
verdict(gold == 100, f"one INCRBY 100 left {gold}, and its first sending got {late}")
