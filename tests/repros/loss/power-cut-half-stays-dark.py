#!/usr/bin/env python3
"""After a power cut the documented commands bring the cluster back, also if half its machines are replaced.

Promises O40, O47 and O30 (runbook, TesseraDataUnreadable with --switched-off). Everything loses power, and
etcd keeps its disk. Three servers of six, the home among them, stay dark, and new ones are added in their
place. In the control it is two.
The keepers used to wait for the operator's word, and accept-loss for a view on some server.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, tally
from lib.racked import Racked

isolate()
KEYS, SIZE, DARK = 1000, 500, 2 if CONTROL else 3
with Racked(groups="000000", spares=DARK, shards=2, apart=True) as cluster:
    cluster.has_backup = True
    cluster.load("put", "k", KEYS, SIZE)
    must(cluster, "backup", cluster.dir / "backup")
    dark, back = cluster.servers[:DARK], cluster.servers[DARK:]
    cluster.kill(*back, *cluster.etcds, *cluster.keepers)
    cluster.power_off(*dark)
    for node in back + cluster.spares + cluster.etcds + cluster.keepers:
        cluster.boot(node)
    time.sleep(5)
    cluster.tell("add-server", *(cluster.addresses[s] for s in cluster.spares), no_wait=True)
    cluster.list_servers(back + cluster.spares)
    time.sleep(3)
    if cluster.tell("accept-loss", yes=True, switched_off=True, timeout_s=20):
        cluster.tell("remove-server", *(cluster.addresses[s] for s in dark), timeout_s=5)
        cluster.tell("recover-etcd", force=True)
        cluster.tell("create")
        print((cluster.dir / "keeper-0.log").read_text().splitlines()[-1])
        verdict(False, "no command brings the cluster back, with six servers, etcd and both keepers up")
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
    read = census(cluster, "get", "k", KEYS, SIZE)
verdict(set(read) == {"="}, f"after the restore: {tally(read)}")
