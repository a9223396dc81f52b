#!/usr/bin/env python3
"""A write that follows an EXPIREAT of five minutes from now sees the key's value, also on a gateway that
shares a wrong clock with one of the two servers that are up.

--control leaves every server up.
"""

import time

from lib.harness import CONTROL, Resp, isolate, until, verdict
from lib.wrong_clock import OneWrongMachine, during_the_tie, silence_third_server

isolate()
with OneWrongMachine(600) as cluster:
    if not CONTROL:
        silence_third_server(cluster)
    cluster.env = dict(cluster.env, LD_PRELOAD=str(cluster.dir / "shim.so"))
    port = cluster.gateway(threads=1, timeout_ms=10_000)
    store = Resp(port)
    until(lambda: store("MSET", "a", 100, "b", 100, "c", 100) == "OK", 15, "writes work")
    later = int(time.time()) + 300
    answers = during_the_tie(
        cluster,
        lambda: [store("EXPIREAT", "a", later), store("INCRBY", "a", 5)],
        lambda: Resp(port).all([("EXPIREAT", "b", later), ("INCRBY", "b", 5)]),
        lambda: Resp(port).all([("MULTI",), ("EXPIREAT", "c", later), ("INCRBY", "c", 5), ("EXEC",)]),
    )
    print("one by one, pipelined and in MULTI:", answers)
    found = [(store("GET", key), store("EXPIRETIME", key)) for key in "abc"]
verdict(found == [(b"105", later)] * 3, f"three counters of 100, plus 5, with their expiry times: {found}")
