#!/usr/bin/env python3
"""After a power cut that spared the keepers, recover-etcd, accept-loss and restore bring the cluster back,
also if etcd returned as an older copy.

Promises O31 ("keepers may stay running") and O40. etcd's folder is copied, and one failover follows.
The servers and etcd lose power, and etcd comes back from the copy (in the control, with its own disk).
Only a restart of every keeper ends this state, and no message or page says so.

On 7f6d071, a keeper that remembers a later view takes no shard and asks for recover-etcd
(src/upkeep/tenure.cpp:87, :104), so the empty servers get no view. But recover-etcd and accept-loss
first need a view from the servers (src/cli/admin.cpp:63, src/cli/admin_commands.cpp:93).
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
with ByHand(shards=2) as cluster:
    etcd, copy = cluster.dir / "etcd-0", cluster.dir / "copy"
    cluster.load("put", "k", KEYS, SIZE)
    must(cluster, "backup", cluster.dir / "backup")
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(etcd, copy)
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)
    cluster.kill(home := cluster.node_at(cluster.home())), cluster.boot(home)
    cluster.wait_whole()
    cluster.kill(*(nodes := cluster.servers + cluster.etcds))
    if not CONTROL:
        shutil.rmtree(etcd), copy.rename(etcd)
    for node in nodes:
        cluster.boot(node)
    time.sleep(15)
    print(*(cluster.dir / "keeper-0.log").read_text().splitlines()[-2:], sep="\n")
    for words in (
        ["recover-etcd"],
        ["recover-etcd", "--force"],
        ["create"],
        ["accept-loss", "--yes", "--timeout-s", 20],
    ):
        done = cluster.run(*words)
        print(
            f"{words[0]} exits {done.returncode}:",
            (done.stderr + done.stdout).decode().strip().splitlines()[-1],
        )
    if done.returncode:
        verdict(False, "no command brings the cluster back, with every server, etcd and both keepers up")
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
    read = census(cluster, "get", "k", KEYS, SIZE)
verdict(set(read) == {"="}, f"after the restore: {tally(read)}")
