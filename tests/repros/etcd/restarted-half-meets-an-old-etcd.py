#!/usr/bin/env python3
"""A 2+2 group of four gives no old value after the half that went on has lost power and etcd has gone back.

Both standbys are paused, and a key is overwritten without them. Then all other machines lose power, and etcd
returns from a copy of before the pause. In the control etcd keeps its disk.
"""

import os
import shutil
import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(servers=4, voters=1, code="2+2", shards=1, memory="1GiB") as cluster:
    cluster.run("put", "gold", "100").check_returncode()
    survivors = [cluster.node_at(address) for address in cluster.status()["shards"][0]["standbys"]]
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)
    for server in survivors:
        os.kill(cluster.pids[server], signal.SIGSTOP)
    time.sleep(2)
    until(lambda: cluster.run("put", "gold", "40").returncode == 0, 20, "the shard goes on")

    others = (
        [server for server in cluster.servers + cluster.voters if server not in survivors]
        + cluster.etcds
        + cluster.keepers
    )
    cluster.kill(*others)
    if not CONTROL:
        shutil.rmtree(cluster.dir / "etcd-0")
        (cluster.dir / "old").rename(cluster.dir / "etcd-0")
    for server in survivors:
        os.kill(cluster.pids[server], signal.SIGCONT)
    for node in others:
        cluster.boot(node)
    time.sleep(6)
    answer = cluster.run("get", "gold")
text = (answer.stdout + answer.stderr).decode().strip()
verdict(text != "100", f"after 40 was acknowledged, a get gave {text!r}")
