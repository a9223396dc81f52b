#!/usr/bin/env python3
"""A version never names a second value of its key, also after a power cut from which etcd came back as an
older copy.

Promises C29 and C22. etcd's folder is copied. A first power cut is mended by the manual's steps, and a
client then reads each key with its version. After a second, etcd comes back from the copy (in the
control, with its own disk), and the same steps follow. The keys get other values, and the client's old
conditional writes arrive.

On 7f6d071, versions start again at the view's first_version plus a constant
(src/upkeep/losses.cpp:104), and the copy's view lacks the first jump.
"""

import os
import shutil
import signal

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import must

isolate()
keys = [f"gold:{n}" for n in range(20)]
with ByHand(shards=2) as cluster:
    etcd, copy = cluster.dir / "etcd-0", cluster.dir / "copy"

    def power_cut(from_copy, value):
        cluster.kill(*(nodes := cluster.servers + cluster.etcds + cluster.keepers))
        if from_copy:
            shutil.rmtree(etcd), copy.rename(etcd)
        for node in nodes:
            cluster.boot(node)
        until(lambda: cluster.run("recover-etcd").returncode == 0, 20, "recover-etcd")
        must(cluster, "accept-loss", yes=True, timeout_s=20)
        must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
        for key in keys:
            must(cluster, "put", key, value)

    for key in keys:
        must(cluster, "put", key, 100)
    must(cluster, "backup", cluster.dir / "backup")
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(etcd, copy)
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)
    power_cut(False, 200)
    versions = {key: must(cluster, "get", key, show_version=True).split()[0] for key in keys}
    power_cut(not CONTROL, 900)
    print("then", versions[keys[0]], "200, now", *must(cluster, "get", keys[0], show_version=True).split())
    applied = sum(cluster.run("put", key, 150, if_version=versions[key]).returncode == 0 for key in keys)
verdict(
    not applied, f"{applied} of {len(keys)} writes that were conditional on the version of 200 replaced 900"
)
