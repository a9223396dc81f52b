#!/usr/bin/env python3
"""A standby that was dropped gives no old value after the others have lost power and etcd has gone back.

The standby is paused, the shard goes on without it, and a key is overwritten. Then every other machine loses
power, and etcd returns from a copy of before the pause, or with `--empty` without any data. In the control
etcd keeps its disk.
"""

import os
import shutil
import signal
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(servers=4, code="2+1", shards=1) as cluster:
    cluster.run("tune", fold_paused=1).check_returncode()
    cluster.run("put", "gold", "100").check_returncode()
    survivor = cluster.node_at(cluster.status()["shards"][0]["standbys"][0])
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)
    os.kill(cluster.pids[survivor], signal.SIGSTOP)
    time.sleep(2)
    until(lambda: cluster.run("put", "gold", "40").returncode == 0, 20, "the shard goes on")

    others = [server for server in cluster.servers if server != survivor] + cluster.etcds + cluster.keepers
    cluster.kill(*others)
    if not CONTROL:
        shutil.rmtree(cluster.dir / "etcd-0")
        if "--empty" not in sys.argv:
            (cluster.dir / "old").rename(cluster.dir / "etcd-0")
    os.kill(cluster.pids[survivor], signal.SIGCONT)
    for node in others:
        cluster.boot(node)
    time.sleep(6)
    answers = [cluster.run("get", "gold")]
    print(cluster.run("recover-etcd").stdout.decode())
    time.sleep(4)
    answers.append(cluster.run("get", "gold"))
    print(cluster.run("accept-loss").stdout.decode())
texts = [(answer.stdout + answer.stderr).decode().strip() for answer in answers]
verdict(
    "100" not in texts, f"after 40 was acknowledged, a get gave {texts[0]!r}, and once recovered {texts[1]!r}"
)
