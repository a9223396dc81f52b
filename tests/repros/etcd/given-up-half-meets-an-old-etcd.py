#!/usr/bin/env python3
"""Servers that had fallen behind give no old value after etcd has gone back and the others are given up.

Two servers are paused, the standbys among them, and a key is overwritten without them. The others then die
for good, and etcd returns from a copy of before the pause. The operator says that they are dead: at 2+1 on
five servers with `accept-loss --switched-off`, and at 2+2 on four with `recover-etcd --force`. In the control
nobody is paused, and the operator goes on to `--keep-survivors`, after which the value must be there.
"""

import os
import shutil
import signal
import time

from lib.harness import CONTROL, isolate, until, verdict
from lib.racked import Racked


def answer_after(groups, code, *words):
    with Racked(groups=groups, voters=int(code == "2+2"), code=code, shards=1, memory="1GiB") as cluster:
        cluster.run("tune", fold_paused=1).check_returncode()
        cluster.run("put", "gold", "100").check_returncode()
        shard = cluster.status()["shards"][0]
        others = sorted(set(cluster.addresses.values()) - {shard["home"], *shard["standbys"]})
        survivors = [cluster.node_at(address) for address in (shard["standbys"] + others)[:2]]
        os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
        shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
        os.kill(cluster.pids["etcd-0"], signal.SIGCONT)
        for server in [] if CONTROL else survivors:
            os.kill(cluster.pids[server], signal.SIGSTOP)
        time.sleep(2)
        until(lambda: cluster.run("put", "gold", "40").returncode == 0, 20, "the shard goes on")

        control = cluster.etcds + cluster.keepers
        cluster.kill(
            *control, *cluster.voters, *(server for server in cluster.servers if server not in survivors)
        )
        shutil.rmtree(cluster.dir / "etcd-0")
        (cluster.dir / "old").rename(cluster.dir / "etcd-0")
        for server in survivors:
            os.kill(cluster.pids[server], signal.SIGCONT)
        for node in control:
            cluster.boot(node)
        time.sleep(5)
        cluster.tell(*words)
        if CONTROL:
            cluster.tell("recover-etcd", force=True, keep_survivors=True)
        time.sleep(4)
        answer = cluster.run("get", "gold")
    return (answer.stdout + answer.stderr).decode().strip()


isolate()
texts = [
    answer_after("00000", "2+1", "accept-loss", "--yes", "--switched-off", "--timeout-s", "15"),
    answer_after("0000", "2+2", "recover-etcd", "--force"),
]
verdict(
    texts == ["40", "40"] if CONTROL else "100" not in texts,
    f"after 40 was acknowledged, a get gave {texts[0]!r} after accept-loss, and {texts[1]!r} after --force",
)
