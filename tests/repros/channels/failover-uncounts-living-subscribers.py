#!/usr/bin/env python3
# Marks: open
"""A count of subscribers that is answered in or after a slow failover has those that are alive and polled.

Four gateways each have a subscriber, and four others are asked for their number all the time. Up to three
times, a home is killed while the keepers are paused for 6 s, so the failover ends well within 10 s. In the
control the keepers are not paused.
"""

import contextlib
import os
import signal
import time

from lib.gateway import in_background, pause
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict


def count(asker):
    with contextlib.suppress(OSError):
        while True:
            reply = asker("PUBSUB", "NUMSUB", "lobby")
            counts.extend([] if isinstance(reply, Refused) else reply[1:])
            time.sleep(0.005)


isolate()
with Cluster(memory="256MiB", servers=9, shards=1) as cluster:
    subscribers, counts = [Resp(cluster.gateway(threads=1)) for _ in range(4)], []
    for each in subscribers:
        each("SUBSCRIBE", "lobby")
    ports = [cluster.gateway(threads=1) for _ in range(4)]
    for port in ports:
        in_background(count, Resp(port))
    keepers = [] if CONTROL else [pid for name, pid in cluster.pids.items() if name.startswith("keeper")]
    for _ in range(3):
        cluster.wait_whole()
        home = cluster.node_at(cluster.home())
        pause(*keepers), cluster.signal(home), time.sleep(6)
        for pid in keepers:
            os.kill(pid, signal.SIGCONT)
        time.sleep(4)
        if wrong := [number for number in counts if number != 4]:
            break
    Resp(ports[0])("PUBLISH", "lobby", "still there")
    assert all(each.read()[2] == b"still there" for each in subscribers)
verdict(
    not wrong,
    f"all 4 subscribers stayed connected, and {len(wrong)} of {len(counts)} counts were wrong: {wrong[:10]}",
)
