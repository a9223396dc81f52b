#!/usr/bin/env python3
"""A lifetime that is given through the gateway lasts, also while one wrong clock ties with a right one.

Of three servers, one has a clock that is ten minutes behind, and another is down. Locks are taken for five
minutes. When the third server returns, the cluster's time is right again. In the second round the clock is
ahead, and keys are given a time five minutes from now.

--control leaves every server up.
"""

import time
from functools import partial

from lib.harness import CONTROL, Resp, isolate, until, verdict
from lib.wrong_clock import OneWrongMachine, during_the_tie, silence_third_server

isolate()
lost = 0
for ahead in -600, 600:
    with OneWrongMachine(ahead) as cluster:
        port = cluster.gateway(threads=1, timeout_ms=10_000)
        store = Resp(port)
        if not CONTROL:
            silence_third_server(cluster)
        until(lambda: store("MSET", "b", 1, "c", 1, "e", 1) == "OK", 10, "writes work")
        later = int(time.time()) + 300
        commands = [[("SET", "a", 1, "NX", "EX", 300)], [("EXPIRE", "b", 300)], [("EXPIREAT", "c", later)]]
        commands += [[("SET", "d", 1, "EX", 300)], [("MULTI",), ("EXPIREAT", "e", later), ("EXEC",)]]
        answers = during_the_tie(cluster, *(partial(Resp(port).all, each) for each in commands))
        assert answers == [["OK"], [1], [1], ["OK"], ["OK", "QUEUED", [1]]]
        cluster.run("wait").check_returncode()
        time.sleep(4)
        lost += 5 - Resp(cluster.gateway(threads=1))("EXISTS", *"abcde")
verdict(not lost, f"{lost} of 10 keys with five minutes to live were gone")
