#!/usr/bin/env python3
"""recover-etcd finds the true cluster on an old copy of etcd, also if the whole first group has been drained.

Promises C22, O31 and B1. As old-etcd-after-a-move, but every shard has moved, and the drained servers were
restarted (not in the control). Only the configuration file then tells of the servers that hold the true
history.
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
with Racked(groups="0000", spares=4, code="2+1", shards=2) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)

    for server in cluster.spares:
        cluster.boot(server)
        cluster.group[server] = 1
    time.sleep(0.5)
    must(cluster, "add-server", *(cluster.addresses[s] for s in cluster.spares), group=1, timeout_s=40)
    cluster.list_servers(cluster.servers + cluster.spares)
    must(cluster, "wait", timeout_s=30)
    must(cluster, "drain", *(cluster.addresses[s] for s in cluster.servers), timeout_s=40)
    for server in [] if CONTROL else cluster.servers:
        cluster.kill(server), cluster.boot(server), time.sleep(0.3)
    must(cluster, "wait", timeout_s=30)
    print("before:", tally(census(cluster, "get", "k", KEYS, SIZE)), flush=True)

    cluster.kill("etcd-0", *cluster.keepers)
    shutil.rmtree(cluster.dir / "etcd-0")
    (cluster.dir / "old").rename(cluster.dir / "etcd-0")
    for node in "etcd-0", *cluster.keepers:
        cluster.boot(node)
    time.sleep(7)
    print(summary(cluster, 6))
    meanwhile = census(cluster, "get", "k", KEYS, SIZE, 4000)
    cluster.tell("recover-etcd")
    if cluster.tell("wait", timeout_s=10):
        cluster.tell("accept-loss", yes=True, timeout_s=15)
    print(summary(cluster, 6))
    after = census(cluster, "get", "k", KEYS, SIZE, 4000)
    # If there were two histories, a client would take that of whichever server answers first.
    creates = 0
    for servers in cluster.servers, cluster.spares:
        cluster.list_servers(servers)
        creates += cluster.run("put", "sword", "mine", if_absent=True).returncode == 0
verdict(
    set(meanwhile) <= {"=", "u"} and set(after) == {"="} and creates == 1,
    f"on the old etcd: {tally(meanwhile)}; once recovered: {tally(after)}; creates of one key: {creates}",
)
