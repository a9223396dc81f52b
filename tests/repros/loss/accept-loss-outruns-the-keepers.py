#!/usr/bin/env python3
"""`accept-loss --yes` lists what is really lost, and ends, also if it runs straight after `recover-etcd`.

Five of six servers restart, and etcd comes back empty. The home has survived, and its view is not yet marked
as unproven when the command makes its list. A command that ends by itself and asks to be run again passes
too. The control waits 5 s between the two commands.
"""

import shutil
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, tally

isolate()
KEYS, SIZE = 1000, 100
with ByHand(shards=2) as cluster:
    cluster.has_backup = True
    cluster.load("put", "k", KEYS, SIZE)
    must(cluster, "backup", cluster.dir / "backup")
    home = cluster.node_at(cluster.home())
    cluster.kill(*(nodes := [s for s in cluster.servers if s != home] + cluster.etcds))
    shutil.rmtree(cluster.dir / "etcd-0")
    for node in nodes:
        cluster.boot(node)
    time.sleep(6)
    must(cluster, "recover-etcd")
    time.sleep(5 if CONTROL else 0)
    for _ in range(2):
        done = cluster.run("accept-loss", yes=True, timeout_s=30)
        if b"stopped waiting" in done.stderr:
            verdict(
                False, f"accept-loss has not ended in 30 s. It listed: {done.stdout.decode().splitlines()[1]}"
            )
        if done.returncode == 0 and b"More has become unreadable" not in done.stderr:
            break
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
    read = census(cluster, "get", "k", KEYS, SIZE)
verdict(set(read) == {"="}, f"after the restore: {tally(read)}")
