#!/usr/bin/env python3
# Marks: open
"""A subscriber gets one connection's messages in the order in which they were published, as on Redis.

Items: L46 and P95. There is no fault. One connection publishes to four channels in turn, and waits for each
reply. One subscriber listens to all four. The control has one channel.
"""

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
COUNT, CHANNELS = 3000, [f"room:{n}" for n in range(1 if CONTROL else 4)]
with Cluster(memory="256MiB") as cluster:
    port = cluster.gateway()
    publisher, subscriber = Resp(port), Resp(port)
    for channel in CHANNELS:
        subscriber("SUBSCRIBE", channel)
    in_background(lambda: [publisher("PUBLISH", CHANNELS[n % len(CHANNELS)], n) for n in range(COUNT)])
    heard = [int(subscriber.read()[2]) for _ in range(COUNT)]
assert sorted(heard) == list(range(COUNT))
back = sum(later < earlier for earlier, later in zip(heard, heard[1:]))
verdict(not back, f"{back} of {COUNT} messages came after one that was published only after their own reply")
