#!/usr/bin/env python3
"""A full cluster takes puts again within 0.5 s of the deletion of a fifth of its data."""

import sys
import time

from lib.harness import CONTROL, Cluster, Resp, verdict

with Cluster(memory="256MiB") as cluster:
    if (filled := cluster.load("put", "k", 10**9, 8000))["failure"] != "full":
        sys.exit(f"it did not fill: {filled}")
    store = Resp(cluster.gateway(unordered=True))
    time.sleep(5)
    if set(store.all(("DEL", f"k{n}") for n in range(filled["stored"] // 5))) != {1}:
        sys.exit("a delete failed")
    time.sleep(5 if CONTROL else 0)
    deleted, refused = time.monotonic(), 0
    for n in range(800):
        if store("SET", f"probe{n}", "x") != "OK":
            refused = time.monotonic() - deleted
        time.sleep(0.01)
verdict(
    refused <= 0.5,
    f"a 1-byte put was last refused {refused:.2f} s after a fifth of the data was deleted (goal 0.5)",
)
