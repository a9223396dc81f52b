#!/usr/bin/env python3
# Marks: open
"""KEYS and DBSIZE give a state that the store has had, as on Redis.

Items: L44, P2 and P38. There is no fault. One client renames a sword from one owner to the next, so there is
always exactly one. Another lists and counts the keys. In the control the first client only overwrites the
sword.
"""

import itertools
import threading
import time
from collections import Counter

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
stop = threading.Event()


def trade(store):
    for n in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        assert (
            store(
                *(
                    ("SET", "sword:0", n)
                    if CONTROL
                    else ("RENAME", f"sword:{n % 50}", f"sword:{(n + 1) % 50}")
                )
            )
            == "OK"
        )


with Cluster(memory="256MiB") as cluster:
    port = cluster.gateway()
    store, listed, counted = Resp(port), Counter(), Counter()
    store("SET", "sword:0", "sharp")
    trader, end = in_background(trade, Resp(port)), time.monotonic() + 6
    while time.monotonic() < end:
        assert isinstance(keys := store("KEYS", "sword:*"), list), keys
        listed[len(keys)] += 1
        counted[store("DBSIZE")] += 1
    assert trader.is_alive()
    stop.set(), trader.join()
verdict(
    set(listed) | set(counted) == {1},
    f"how often KEYS listed so many swords: {dict(listed)}; DBSIZE: {dict(counted)}",
)
