#!/usr/bin/env python3
"""No key is called lost or absent when etcd goes back to before its group was drained, and no file lists a
server that has the data. Every key returns once a file does.

As old-etcd-after-a-drained-group, but the file still lists only the drained servers when the keepers start
again. In the control it lists the others too.
"""

import os
import shutil
import signal
import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.membership import census, must, summary, tally
from lib.racked import Racked

isolate()
KEYS, SIZE = 200, 500
with Racked(groups="0000", spares=4, code="2+1", shards=2) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    cluster.run("put", "gold", "100").check_returncode()
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)

    for server in cluster.spares:
        cluster.boot(server)
        cluster.group[server] = 1
    time.sleep(0.5)
    must(cluster, "add-server", *(cluster.addresses[s] for s in cluster.spares), group=1, timeout_s=40)
    must(cluster, "wait", timeout_s=30)
    must(cluster, "drain", *(cluster.addresses[s] for s in cluster.servers), timeout_s=40)
    if CONTROL:
        cluster.list_servers(cluster.servers + cluster.spares)

    rebooted = cluster.etcds + cluster.servers + cluster.keepers
    cluster.kill(*rebooted)
    shutil.rmtree(cluster.dir / "etcd-0")
    (cluster.dir / "old").rename(cluster.dir / "etcd-0")
    for node in rebooted:
        cluster.boot(node)
    time.sleep(7)
    print(summary(cluster, 6))
    answer = str(Resp(cluster.gateway(threads=1, timeout_ms=5000))("GET", "gold"))
    print(cluster.run("accept-loss").stdout.decode())

    cluster.list_servers(cluster.servers + cluster.spares)
    cluster.tell("recover-etcd")
    settled = cluster.tell("wait", timeout_s=20) == 0
    after = census(cluster, "get", "k", KEYS, SIZE, 4000)
verdict(
    ("100" in answer or "UNAVAILABLE" in answer) and "LOST" not in answer and settled and set(after) == {"="},
    f"on the old etcd a get gave {answer!r}; once recovered: {tally(after)}",
)
