#!/usr/bin/env python3
"""A server that returns after accept-loss and a restore harms nothing, also if etcd was an old copy.

Promises B1, C22 and O31, and promises.md ("They come back after accept-loss: they serve nobody").
Five servers of six lose power, and the sixth is paused. etcd comes back from an old copy, except in the
control. After accept-loss and restore the cluster is whole, and takes new keys. Then the sixth wakes.
Its view has a higher epoch than the new history, which must not make it count as the later one.
"""

import os
import shutil
import signal
import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, summary, tally
from lib.racked import Racked

isolate()
KEYS, SIZE = 1000, 500
with Racked(groups="000000", shards=2, apart=True) as cluster:
    cluster.has_backup = True
    cluster.load("put", "k", KEYS, SIZE)
    must(cluster, "backup", cluster.dir / "backup")
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)

    for _ in range(4):  # Life goes on: homes restart, one at a time.
        home = cluster.node_at(cluster.home())
        cluster.kill(home), cluster.boot(home), time.sleep(0.5)
        must(cluster, "wait", timeout_s=20)
    print("epochs", [shard["epoch"] for shard in cluster.status()["shards"]])

    # One machine keeps its memory, and is out of reach.
    survivor = cluster.node_at(cluster.by_duty()[0])
    nodes = [node for node in cluster.servers + cluster.etcds + cluster.keepers if node != survivor]
    cluster.kill(*nodes)
    os.kill(cluster.pids[survivor], signal.SIGSTOP)
    if not CONTROL:
        shutil.rmtree(cluster.dir / "etcd-0")
        (cluster.dir / "old").rename(cluster.dir / "etcd-0")
    for node in nodes:
        cluster.boot(node)
    time.sleep(6)
    must(cluster, "accept-loss", yes=True, timeout_s=30)
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
    assert set(census(cluster, "put", "new", KEYS, SIZE)) == {"="}
    print("epochs", [shard["epoch"] for shard in cluster.status()["shards"]], summary(cluster))

    os.kill(cluster.pids[survivor], signal.SIGCONT)
    time.sleep(6)
    print(summary(cluster, 8))
    print("before recover-etcd:", tally(census(cluster, "get", "new", KEYS, SIZE, 3000)))
    if b"recover-etcd" in cluster.run("status").stdout:
        cluster.tell("recover-etcd")
        time.sleep(6)
    print(summary(cluster, 12))
    print(*(cluster.dir / "keeper-0.log").read_text().splitlines()[-8:], sep="\n")
    read = census(cluster, "get", "new", KEYS, SIZE, 3000)
verdict(set(read) == {"="}, f"of the keys that were put after the restore: {tally(read)}")
