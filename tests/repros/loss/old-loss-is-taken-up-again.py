#!/usr/bin/env python3
"""After a power cut no key is absent, also if a loss was accepted and restored just before it.

Power fails, and accept-loss and restore mend that. Within the 30 s for which that acceptance lasts, power
fails again, and etcd comes back as an older copy. One keeper has kept running, and remembers the acceptance.
The control waits until it has lapsed.
"""

import os
import shutil
import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, tally

isolate()
KEYS, SIZE = 1000, 100
with ByHand(shards=4) as cluster:
    cluster.has_backup = True
    etcd, copy = cluster.dir / "etcd-0", cluster.dir / "copy"
    census(cluster, "put", "k", KEYS, SIZE)
    must(cluster, "backup", cluster.dir / "backup")
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(etcd, copy)
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)

    cluster.kill(*cluster.servers)
    for node in cluster.servers:
        cluster.boot(node)
    time.sleep(3)
    must(cluster, "accept-loss", yes=True)
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
    time.sleep(32 if CONTROL else 0)

    # One keeper loses power too, so that some shards go to a worker that remembers no later view.
    cluster.kill(*(nodes := cluster.servers + cluster.etcds), "keeper-0")
    shutil.rmtree(etcd), copy.rename(etcd)
    for node in nodes:
        cluster.boot(node)
    time.sleep(10)
    must(cluster, "recover-etcd")
    time.sleep(6)
    read = census(cluster, "get", "k", KEYS, SIZE, 5000)
verdict("a" not in read, f"before any second accept-loss: {tally(read)}")
