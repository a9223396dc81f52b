#!/usr/bin/env python3
# Marks: open
"""An MGET reads its keys at one instant, as on Redis, or else it is refused.

There is no fault. One client keeps setting the first and the last of 129 keys to one value, with an MSET.
Another reads all the keys with an MGET, which goes key by key. The control has 128 keys.
"""

import threading
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

KEYS = [f"seat:{n}" for n in range(128 if CONTROL else 129)]
stop = threading.Event()


def write(store: Resp) -> None:
    turn = 0
    while not stop.is_set():
        store("MSET", KEYS[0], turn := turn + 1, KEYS[-1], turn)


isolate()
with Cluster(memory="256MiB", shards=4) as cluster:
    reader, reads, torn = Resp(cluster.gateway(threads=1)), 0, False
    writer = threading.Thread(target=write, args=(Resp(cluster.gateway(threads=1)),))
    writer.start()
    try:
        end = time.monotonic() + 20
        while not torn and time.monotonic() < end:
            values, reads = reader("MGET", *KEYS), reads + 1
            torn = isinstance(values, list) and values[0] != values[-1]
    finally:
        stop.set()
        writer.join()
verdict(not torn, f"{'the last' if torn else 'none'} of {reads} MGETs saw half of an MSET")
