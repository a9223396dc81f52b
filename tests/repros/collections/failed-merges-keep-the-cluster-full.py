#!/usr/bin/env python3
# Marks: open
"""A cluster whose entries take under 60% of its usable bytes does not go on refusing puts.

A merge that finds the cluster full leaves its half-written level to the keepers, which take 15 s. The next
write of the collection begins the same merge again. So one small write a second keeps all other keys out for
most of the time. In the control the same bytes are strings.
"""

import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

SECONDS, BATCH = 45, ["." * 1000] * 100

isolate()
with Cluster(memory="128MiB", shards=2) as cluster:
    store = Resp(cluster.gateway(threads=1))
    store("CLIENT", "NO-RESEND", "ON")
    usable, stored = cluster.status()["usable_bytes"], 0
    # A queue grows until it is first refused.
    while stored < 0.58 * usable:
        reply = store("SET", stored, "".join(BATCH)) if CONTROL else store("RPUSH", "queue", *BATCH)
        if isinstance(reply, Refused):
            break
        stored += 100_000
        time.sleep(0.005)
    refused, tries, end = 0, 0, time.monotonic() + SECONDS
    while time.monotonic() < end:
        if tries % 10 == 0:
            store("RPUSH", "queue", tries)
        refused += str(store("SET", f"player:{tries % 50}", "save")).startswith("OOM")
        tries += 1
        time.sleep(0.1)
verdict(
    refused < tries / 10,
    f"with entries of {stored / usable:.0%} of the usable bytes, {refused} of {tries} puts of other keys "
    f"were refused as full in {SECONDS} s",
)
