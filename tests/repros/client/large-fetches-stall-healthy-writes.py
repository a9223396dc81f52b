#!/usr/bin/env python3
"""While one group is silent, a client's writes to a healthy group go on (docs/promises.md).

One group is paused but for its home. A client with the default limits then deletes 300 values of 1 MiB
there, and renews one such value in the healthy group. The deletes keep the client's whole allowance for
fetches while they wait. The control leaves them out.
"""

import os
import signal
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()

with Cluster(memory="768MiB", groups=2, servers=6, code="2+1", shards=2) as cluster:
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    status = cluster.status()
    group = next(s["group"] for s in status["servers"] if s["address"] == status["shards"][1]["home"])
    nodes = [cluster.node_at(s["address"]) for s in status["servers"] if s["group"] == group]
    nodes.remove(cluster.node_at(status["shards"][1]["home"]))
    client = tessera.PolledClient()

    def wait(pending):
        while pending not in client.poll(wait=None):
            pass
        return pending.result()

    worlds = [f"world:{n}{{@1}}" for n in range(300)]
    for key in [*worlds, "world{@0}"]:
        wait(client.put(key, bytes(1 << 20), ttl=3600))
    for node in nodes:
        cluster.signal(node, signal.SIGSTOP)
    for key in [] if CONTROL else worlds:
        client.delete(key)
    failed, began = [], time.monotonic()
    for _ in range(8):
        time.sleep(0.1)
        try:
            wait(client.expire("world{@0}", 3600, timeout=1))
        except tessera.Error as error:
            failed.append(str(error))
    for node in nodes:
        cluster.signal(node, signal.SIGCONT)
verdict(not failed, f"{len(failed)} of 8 writes to the healthy group failed {failed[:1]}")
