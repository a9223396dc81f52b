#!/usr/bin/env python3
"""A nearly empty cluster of 32 GiB servers goes on taking puts when one of them is restarted with only 1
GiB.
"""

import time

from lib.harness import CONTROL, Cluster, Resp, value_of, verdict

with Cluster(memory="32GiB") as cluster:  # It touches about 3 GB.
    store = Resp(cluster.gateway(unordered=True))

    def put(count):
        return store.all(("SET", f"k{n}", value_of("k", n, 1200)) for n in range(count))

    put(5000)
    time.sleep(3)
    cluster.signal(cluster.node_at(address := cluster.by_duty()[0]))
    cluster.wait_whole()
    cluster.extra_server(address, "32GiB" if CONTROL else "1GiB")
    replies = []
    for _ in range(8):
        time.sleep(1)
        replies += put(100)
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
refused = [reply for reply in replies if reply != "OK"]
verdict(
    not refused,
    f"{len(refused)} of {len(replies)} puts refused with 6 MB stored. {refused[0] if refused else ''}",
)
