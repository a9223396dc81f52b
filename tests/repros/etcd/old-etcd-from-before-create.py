#!/usr/bin/env python3
"""Running keepers go on folding when etcd is put back to a copy from before the cluster was created again.

A power cut takes etcd's data too, so the operator runs `create` again. Later etcd is restored from a copy
that predates this. Puts must go on, and recover-etcd must work. The control takes the copy after `create`.
"""

import os
import shutil
import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import must

isolate()
with ByHand(shards=2) as cluster:
    etcd, copy = cluster.dir / "etcd-0", cluster.dir / "copy"

    def copy_etcd():
        os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
        shutil.rmtree(copy, ignore_errors=True), shutil.copytree(etcd, copy)
        os.kill(cluster.pids["etcd-0"], signal.SIGCONT)

    copy_etcd()
    cluster.kill(*(nodes := cluster.servers + cluster.etcds + cluster.keepers))
    shutil.rmtree(etcd)
    for node in nodes:
        cluster.boot(node)
    time.sleep(5)
    must(cluster, "create", shards=2)
    time.sleep(3)
    if CONTROL:
        copy_etcd()
    cluster.kill("etcd-0")
    shutil.rmtree(etcd), copy.rename(etcd)
    cluster.boot("etcd-0")
    time.sleep(8)
    done = cluster.run("recover-etcd", force=True)
    stored = cluster.load("put", "k", 100_000, 1000)["stored"]
verdict(
    stored == 100_000 and done.returncode == 0,
    f"{stored} of 100000 puts went in; recover-etcd exits {done.returncode}",
)
