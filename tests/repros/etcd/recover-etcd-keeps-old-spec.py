#!/usr/bin/env python3
"""After recover-etcd has succeeded, the cluster has all its servers again, also if a command was given
while etcd was an old copy.

Promises O31, C22 and O15. etcd is restored from a copy made before a group was added. A routine
`tessera scrub` runs before `recover-etcd` does, which the control leaves out. On 7f6d071,
src/upkeep/admin.cpp:139 edits the old spec although etcd is marked as having lost data, and so gives it
the serial of the real one. src/upkeep/recover.cpp:100 then keeps the old spec. Status drops the new
group, and calls its shards unreadable while every key reads. The keepers no longer probe those servers,
and the shards there follow no further change.
"""

import shutil
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import must

isolate()
KEYS, SIZE = 20_000, 1000
with ByHand(servers=6, shards=2, fold_age_ms=200) as cluster:

    def restart_etcd(source, target):
        cluster.kill("etcd-0")
        shutil.rmtree(cluster.dir / target, ignore_errors=True), shutil.copytree(
            cluster.dir / source, cluster.dir / target
        )
        cluster.boot("etcd-0"), time.sleep(3)

    cluster.load("put", "k", KEYS, SIZE)
    restart_etcd("etcd-0", "copy")
    must(cluster, "add-server", *(cluster.extra_server()[1] for _ in range(6)), group=1, timeout_s=20)
    restart_etcd("copy", "etcd-0")
    if not CONTROL:
        cluster.run("scrub", timeout_s=2)
    print(must(cluster, "recover-etcd"))
    cluster.run("wait", timeout_s=10)
    status, read = cluster.status(), cluster.load("get", "k", KEYS, SIZE)
    print(cluster.run("status").stdout.decode().partition("\n\nSERVER")[0])
verdict(
    status["whole"] and sum(not server["draining"] for server in status["servers"]) == 12,
    (
        f"status has {len(status['servers'])} of 12 servers,"
        f" {sum(server['draining'] for server in status['servers'])} draining, and can_lose"
        f" {status['can_lose']}, while"
        f" {read['not_right']} of {read['asked']} keys are unreadable"
    ),
)
