#!/usr/bin/env python3
"""After a power cut, clients and gateways that kept running serve again once the backup is restored, also
if etcd came back from an older copy.

Promises O40 ("Clients and gateways need no restart"), C22 and O31. etcd's folder is copied. The servers
are then restarted one by one, as the manual describes. The servers, the keepers and etcd lose power,
and etcd comes back from the copy (in the control, with its own disk). The operator follows the manual:
recover-etcd, accept-loss, restore. All end well, and new clients read every key.

On 7f6d071, the new views count on from the copy's revision (src/upkeep/tenure.cpp:113), and
recover-etcd jumps the term but not the revision (src/upkeep/recover.cpp:84). A running client drops
every view whose revision is not above its own (src/store/cluster.cpp:216), although all its members
have restarted.
"""

import os
import shutil
import signal
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, until, verdict
from lib.membership import must, summary

isolate()
keys = [f"gold:{n}" for n in range(100)]
with ByHand(shards=2) as cluster:
    etcd, copy = cluster.dir / "etcd-0", cluster.dir / "copy"
    store = Resp(cluster.gateway(threads=1, unordered=True, timeout_ms=1000))
    store.all(("SET", key, 100) for key in keys)
    must(cluster, "backup", cluster.dir / "backup")
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(etcd, copy)
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)

    for node in cluster.servers:  # The manual's rolling restart.
        must(cluster, "ok-to-stop", cluster.addresses[node], wait=True, timeout_s=20)
        cluster.kill(node), cluster.boot(node)
        must(cluster, "wait", timeout_s=20)
    until(lambda: set(store.all(("GET", key) for key in keys)) == {b"100"}, 10, "the gateway serves")
    time.sleep(0.5)
    store.all(("GET", key) for key in keys)

    nodes = cluster.servers + cluster.etcds + cluster.keepers
    cluster.kill(*nodes)
    if not CONTROL:
        shutil.rmtree(etcd), copy.rename(etcd)
    for node in nodes:
        cluster.boot(node)
    until(lambda: cluster.run("recover-etcd").returncode == 0, 20, "recover-etcd")
    print(must(cluster, "accept-loss", yes=True, timeout_s=20))
    print(must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True))
    must(cluster, "wait", timeout_s=20)
    print(summary(cluster))
    fresh = Resp(cluster.gateway()).all(("GET", key) for key in keys)
    if set(fresh) != {b"100"}:
        sys.exit("the restore did not bring the keys back")
    start = time.monotonic()
    while (
        failed := [got for got in store.all(("GET", key) for key in keys) if got != b"100"]
    ) and time.monotonic() - start < 20:
        time.sleep(0.2)
    print(set(failed) or "")
verdict(
    not failed,
    (
        f"{len(failed)} of {len(keys)} gets failed on the gateway that kept running,"
        f" {time.monotonic() - start:.0f} s after a new one read them all"
    ),
)
