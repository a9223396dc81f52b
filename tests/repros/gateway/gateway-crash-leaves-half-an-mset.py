#!/usr/bin/env python3
# Marks: open
"""An MSET that was never acknowledged is fully visible or not at all.

Items: L34 and P3. A gateway is killed while its client sends MSETs of 1,000 keys, and another gateway then
reads them. A refusal of the MSET would be right too. The control has 128 keys.
"""

import contextlib
import random
import threading
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
ROUNDS, torn = 8, 0
with Cluster(memory="256MiB") as cluster:
    reader = Resp(cluster.gateway(threads=1))
    for turn in range(ROUNDS):
        keys = [f"save:{turn}:{n}" for n in range(128 if CONTROL else 1000)]
        writer = Resp(cluster.gateway(threads=1))
        threading.Timer(random.uniform(0.2, 0.4), cluster.children[-1].kill).start()
        with contextlib.suppress(OSError):
            for tick in range(100_000):
                writer("MSET", *(word for key in keys for word in (key, tick)))
        time.sleep(1)
        values = reader("MGET", *keys)
        assert isinstance(values, list), values
        torn += len(set(values)) > 1
verdict(not torn, f"{torn} of {ROUNDS} crashes left a part of an MSET")
