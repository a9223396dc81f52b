#!/usr/bin/env python3
"""recover-etcd replaces a copy of etcd from before `create`, also if a server and a keeper restart meanwhile.

As old-etcd-from-before-create. A keeper that starts on that etcd exits, and systemd starts it again. In its
few milliseconds it once claimed the empty server for the dead cluster, and recover-etcd then refused. In the
control only the keeper restarts.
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
    cluster.kill("etcd-0")
    shutil.rmtree(etcd), copy.rename(etcd)
    cluster.boot("etcd-0")
    time.sleep(8)
    cluster.kill("keeper-1")
    if not CONTROL:
        cluster.kill("memd-5"), cluster.boot("memd-5"), time.sleep(0.5)
    for _ in range(30):  # Restart=always
        cluster.boot("keeper-1"), cluster.processes["keeper-1"].wait(10), time.sleep(0.2)
    done = cluster.run("recover-etcd", force=True)
    print((done.stdout + done.stderr).decode().strip())
    cluster.boot("keeper-1"), time.sleep(3)
    stored = cluster.load("put", "k", 100_000, 1000)["stored"]
verdict(
    stored == 100_000 and done.returncode == 0,
    f"{stored} of 100000 puts went in; recover-etcd exits {done.returncode}",
)
