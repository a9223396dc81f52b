#!/usr/bin/env python3
"""Keepers refuse an old copy of etcd also for a shard that has since moved to another group.

Promises C22, C20 and O31. etcd is copied. A second group is added, a shard moves to it, and the first group
has the manual's rolling restart (not in the control). etcd is then put back, and the keepers restart. No
server is ever lost. The copy's spec does not have the second group, and the first looks as after a power
cut. No keeper may report the shard as lost for that.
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
    for server in [] if CONTROL else cluster.servers:  # The manual's rolling restart.
        must(cluster, "ok-to-stop", cluster.addresses[server], wait=True, timeout_s=30)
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
    cluster.tell("wait", timeout_s=15)
    print(summary(cluster, 6))
    after = "".join(census(cluster, "get", "k", KEYS, SIZE, 4000) for _ in range(4))  # Four new clients.
verdict(
    set(meanwhile) <= {"=", "u"} and set(after) == {"="},
    f"on the old etcd: {tally(meanwhile)}; once recovered: {tally(after)}",
)
