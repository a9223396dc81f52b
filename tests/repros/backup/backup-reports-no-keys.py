#!/usr/bin/env python3
# Marks: open
"""A backup reports about as many keys as it has saved, also while large lists are being written.

There is no fault. In the control nobody writes meanwhile.
"""

import os
import re
import threading

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

LISTS, stop = [f"log:{n}" for n in range(30)], threading.Event()


def push(store, entries):
    for key in LISTS:
        store("RPUSH", key, *(os.urandom(100) for _ in range(entries)))


def keep_pushing(store):
    while not CONTROL and not stop.is_set():
        push(store, 200)


isolate()
with Cluster(memory="256MiB", shards=2) as cluster:
    push(store := Resp(cluster.gateway(timeout_ms=10_000)), 1000)
    writer = in_background(keep_pushing, store)
    said = [cluster.run("backup", cluster.dir / f"{n}.backup").stdout for n in range(3)]
    stop.set(), writer.join()
counts = [int(re.search(rb"(\d+) keys", text)[1]) for text in said]
verdict(min(counts) >= 15, f"three backups of {len(LISTS)} keys reported {counts}")
