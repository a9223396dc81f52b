#!/usr/bin/env python3
"""A synced write of a large collection outlasts a power cut, also after a restore of that key
(docs/archive.md).

A backup has a list from before its prefix was archived, so it has pages. One keeper loses its link to the
archivers. The operator puts the list back, the game pushes to it and syncs, and then the power fails. In the
control no link fails.
"""

import os
import sys
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, Refused, Resp, isolate, verdict

KEY = "inventory:guild{@0}"


class Apart(Archived):
    other_keys = "backup"


ARCHIVERS.update({"archiver-0": "10.99.0.1:7200", "archiver-1": "10.99.0.1:7201"})
isolate()
os.system("ip addr add 10.99.0.1/32 dev lo")
with Apart(shards=2, apart=True) as cluster:
    store, backup = Resp(cluster.gateway()), cluster.dir / "monday.backup"
    store("RPUSH", KEY, *(os.urandom(100) for _ in range(3000)))
    time.sleep(1)
    cluster.must("backup", backup)
    store("DEL", KEY)
    time.sleep(1)
    cluster.archive("inventory:")
    time.sleep(2)
    owners = [shard["keeper"].partition("#")[0] for shard in cluster.status()["shards"]]
    if owners[0] == owners[1]:
        sys.exit("one keeper has both shards")
    rule = f"from 10.99.0.1 to {cluster.ips[owners[1]]} blackhole"
    if not CONTROL:
        os.system(f"ip rule add pref 9 {rule}")
        time.sleep(0.3)

    restore = cluster.start("restore", backup, "--key", KEY, "--overwrite")
    time.sleep(3)
    if not CONTROL and restore.poll() is None:  # It may wait for the link, as long as it shows no list.
        if store("EXISTS", KEY):
            verdict(False, "the list serves before its pages are on disk")
        os.system(f"ip rule del pref 9 {rule}")
        restore.wait()
        os.system(f"ip rule add pref 9 {rule}")
    if restore.wait():
        sys.exit("the restore failed")
    pushed = store("RPUSH", KEY, "sword")
    if not CONTROL:
        if cluster.run("sync", KEY, timeout_ms=3000).returncode == 0:
            verdict(False, "the sync does not wait for the shard that has half of the pages")
        os.system(f"ip rule del pref 9 {rule}")
    cluster.must("sync", KEY, "--timeout-ms=30000")
    time.sleep(0.5)
    cluster.cut_power()
    cluster.await_log("serves again", "fallen behind")
    time.sleep(3)
    if "will be loaded" in (cluster.dir / "archivers.log").read_text():
        cluster.await_cold_start()
        cluster.must("restore", backup, "--keep-existing")
    else:
        cluster.accept_loss()
        cluster.must("restore", backup, *(f"--archive={address}" for address in ARCHIVERS.values()))
    items = Resp(cluster.gateway())("LRANGE", KEY, 0, -1)
verdict(
    not isinstance(items, Refused) and items[-1:] == [b"sword"],
    f"the push answered {pushed} and was synced; after the power cut and the restore"
    " the list answers"
    f" {items if isinstance(items, Refused) else (len(items), items[-1:])}",
)
