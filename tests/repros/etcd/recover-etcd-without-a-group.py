#!/usr/bin/env python3
"""When etcd has lost its data and one group its memory, recover-etcd and accept-loss put the other group
back into service.

Promises O31, O32 (`--force`) and O47. A power cut takes the room with the second group, etcd's data and
the keepers. All of it starts again, empty. In the control etcd keeps its data. On 7f6d071,
src/upkeep/recover.cpp:35 gives up if any shard has no view, even with --force. accept-loss needs etcd,
`create` refuses, and a backup fails on the lost shards. So the intact group never has a keeper again,
and its writes stop when the logs are full.
"""

import shutil
import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import start_again, summary

isolate()
KEYS, SIZE = 5000, 500
with Cluster(servers=10, groups=2, shards=2, memory="256MiB") as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    dark = [
        cluster.node_at(server["address"]) for server in cluster.status()["servers"] if server["group"] == 1
    ] + ["etcd", "keeper-0", "keeper-1"]
    for node in dark:
        cluster.signal(node)
    time.sleep(0.5)
    if not CONTROL:
        shutil.rmtree(next(cluster.dir.glob("**/member")))
    for node in dark:
        start_again(cluster, node)
    time.sleep(4)
    for words in (
        ["recover-etcd"],
        ["recover-etcd", "--force"],
        ["accept-loss", "--yes", "--timeout-s", 20],
        ["create"],
        ["backup", cluster.dir / "backup"],
    ):
        done = cluster.run(*words)
        print(
            *words[:2],
            f"exits {done.returncode}:",
            (done.stdout + done.stderr).decode().strip().splitlines()[-1],
        )
    back = cluster.run("wait", timeout_s=5).returncode == 0
    print(summary(cluster, 6))
verdict(back, "the cluster is back" if back else "no command gives the intact group a keeper again")
