#!/usr/bin/env python3
# Marks: open
"""An order that is repeated within seconds applies once, and a key outlives a passing step of the wall
clocks.

Items: L10, P1 and P52. All servers take their time from one source, which is an hour ahead for five seconds.
Their monotonic clocks, and all clocks of the clients and keepers, stay right. Errors meanwhile would be
right. The control has no step.
"""

import struct
import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.wrong_clock import SteppingMachines

isolate()


def set_clocks(seconds):
    with open(cluster.dir / "ahead", "r+b") as ahead:
        ahead.write(struct.pack("q", 0 if CONTROL else seconds))
    time.sleep(5)


with SteppingMachines(wrong=[f"memd-{n}" for n in range(3)], groups="000") as cluster:
    store, order = Resp(cluster.gateway()), ("ONCE", "order-1", "INCRBY", "gems", 100)
    assert store.all([order, ("SET", "session", "ann", "EX", 1800)]) == [100, "OK"]
    set_clocks(3600)
    store.all([order, ("GET", "session")])
    set_clocks(0)
    gems, session = store.all([("GET", "gems"), ("GET", "session")])
verdict(
    (gems, session) == (b"100", b"ann"),
    f"an order of 100 gems has left {gems}, and a key with 30 minutes to live is {session}",
)
