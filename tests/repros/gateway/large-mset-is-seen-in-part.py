#!/usr/bin/env python3
"""An MSET that answers OK takes effect at one instant, or else it is refused.

Items: L34, P2 and P38. There is no fault. In each round two clients set the same keys, each to a value of its
own, while a third reads. The cases are 129 keys, and two keys of which one is archived. In the control there
are 128 keys, and two that are both archived.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.archived import Archived
from lib.harness import CONTROL, Refused, Resp, isolate, verdict

isolate()
CASES = {
    "many keys": [f"seat:{n}" for n in range(128 if CONTROL else 129)],
    "two keys": ["inv:ann", "inv:bo" if CONTROL else "match:7"],
}


def set_all(store, keys, value):
    return store("MSET", *(word for key in keys for word in (key, value))) == "OK"


def is_mixed(keys):
    values = reader("MGET", *keys)
    return not isinstance(values, Refused) and len(set(values)) > 1


with Archived(shards=4) as cluster, ThreadPoolExecutor(3) as pool:
    cluster.archive("inv:")
    ann, bo, reader = (Resp(cluster.gateway(threads=1)) for _ in range(3))
    figures, wrong = [], 0
    for case, keys in CASES.items():
        rounds = torn = mixed = 0
        end = time.monotonic() + 8
        while time.monotonic() < end and rounds < 2000:
            rounds += 1
            writes = [
                pool.submit(set_all, ann, keys, f"ann {rounds}"),
                pool.submit(set_all, bo, keys, f"bo {rounds}"),
            ]
            saw = pool.submit(lambda: any([is_mixed(keys) for _ in range(3)])).result()
            if all([write.result() for write in writes]):
                torn, mixed = torn + saw, mixed + is_mixed(keys)
        wrong += torn + mixed
        figures.append(f"{case}: of {rounds} rounds, {torn} had a torn read and {mixed} left a mix for good")
verdict(not wrong, "; ".join(figures))
