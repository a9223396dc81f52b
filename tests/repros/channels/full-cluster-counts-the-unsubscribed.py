#!/usr/bin/env python3
# Marks: open
"""A subscriber whose UNSUBSCRIBE has been answered no longer counts, also in a full cluster.

One gateway has three subscribers of a channel. The cluster is filled, and two unsubscribe. The control leaves
it empty.
"""

import os
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
with Cluster(memory="64MiB") as cluster:
    port = cluster.gateway(threads=1)
    game, subscribers = Resp(port), [Resp(port) for _ in range(3)]
    for each in subscribers:
        each("SUBSCRIBE", "lobby")
    refusals = 0
    for number in range(0 if CONTROL else 5000):
        reply = game("SET", f"filler:{number}", os.urandom(200_000))
        refusals = refusals + 1 if isinstance(reply, Refused) and reply.startswith("OOM") else 0
        if refusals == 10:
            break
        time.sleep(0.3 if refusals else 0)
    left = [each("UNSUBSCRIBE", "lobby")[0] for each in subscribers[1:]]
    assert left == [b"unsubscribe"] * 2
    time.sleep(10)
    count = game("PUBSUB", "NUMSUB", "lobby")[1]
verdict(count == 1, f"10 s after two of three subscribers had unsubscribed, PUBSUB NUMSUB gave {count}")
