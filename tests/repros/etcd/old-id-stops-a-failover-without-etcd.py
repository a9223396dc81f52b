#!/usr/bin/env python3
"""Servers fail over while etcd is down, whatever the log holds.

A key is written with a request id. Over a minute later it is written plainly, etcd stops, and the key's home
crashes. The key must be readable within 10 s. The control leaves the request id out.

The plain write's record carries the old id along, so the replay notes it in the view (`replayed_ids`). That
field was not among those that a draft may change, so the shard stayed fenced until etcd was back.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
with Cluster(memory="256MiB") as cluster:
    if cluster.run("put", "player:7", "sword", **({} if CONTROL else {"request_id": "order-1"})).returncode:
        sys.exit("the purchase failed")
    time.sleep(63)
    shard = max(cluster.status()["shards"], key=lambda shard: shard["keys"])
    cluster.signal("etcd")
    if cluster.run("put", "player:7", "sword, level 2").returncode:
        sys.exit("the save failed")
    cluster.signal(cluster.node_at(shard["home"]))
    start = time.monotonic()
    for _ in range(3):
        if (get := cluster.run("get", "player:7")).returncode == 0:
            break
    took = time.monotonic() - start
verdict(
    get.stdout == b"sword, level 2" and took < 10,
    f"{took:.1f} s after the crash, a get exited {get.returncode}: {get.stdout + get.stderr}",
)
