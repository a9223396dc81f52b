#!/usr/bin/env python3
# Marks: open
"""After FLUSHALL has answered OK, no value from before it is left, as on Redis.

There is no fault. One client renames a sword from one owner to the next, and creates nothing. Another
flushes. In the control the first client only overwrites the sword if it exists.
"""

import itertools
import threading
import time

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

ROUNDS = 40


def trade(store, stop):
    for n in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        store(*(("SET", "sword:0", "sharp", "XX") if CONTROL else ("RENAME", f"sword:{n}", f"sword:{n + 1}")))


isolate()
with Cluster(memory="256MiB") as cluster:
    port, left = cluster.gateway(timeout_ms=10_000), 0
    store, other = Resp(port), Resp(port)
    for _ in range(ROUNDS):
        assert store("FLUSHALL") == store("SET", "sword:0", "sharp") == "OK"
        trader = in_background(trade, other, stop := threading.Event())
        time.sleep(0.05)
        assert store("FLUSHALL") == "OK"
        stop.set(), trader.join()
        left += bool(store("KEYS", "*"))
verdict(not left, f"the sword outlived {left} of {ROUNDS} confirmed flushes")
