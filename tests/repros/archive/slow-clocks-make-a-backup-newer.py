#!/usr/bin/env python3
"""A synced write outlasts a power cut (docs/archive.md).

The servers' clocks are an hour ahead when a backup is taken. After a power cut they are right, a cold start
and the backup bring the keys back, and a purchase is synced. After a second power cut the operator restores
the backup with the archive. In the control the clocks are always right. --scan takes a scan. With
--new-cluster the second power cut takes etcd too.
"""

import sys
import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate, until, verdict
from lib.wrong_clock import with_clock_ahead

isolate()


class Fast(Archived):
    is_fast = not CONTROL

    def boot(self, node, members=None):
        if node in self.servers:
            self.inside[node] = with_clock_ahead(self.dir, 3600) if self.is_fast else ()
        super().boot(node, members)


with Fast(shards=2) as cluster:
    cluster.other_keys = "backup"
    for _ in range(2):
        cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    cluster.must("put", "inventory:ann", "stick", "--sync")
    cluster.must("backup", backup, *["--scan"] * ("--scan" in sys.argv))
    time.sleep(2)
    cluster.is_fast = False
    cluster.cut_power()
    cluster.await_cold_start()
    cluster.must("restore", backup, "--keep-existing")
    until(lambda: cluster.run("put", "inventory:ann", "sword", "--sync").returncode == 0, 40, "a sync")
    for node in ARCHIVERS:
        cluster.kill(node)
        del cluster.processes[node]
    if "--new-cluster" in sys.argv:
        cluster.lose_etcd_too()
    else:
        cluster.cut_power()
        cluster.accept_loss()
    done = cluster.run("restore", backup, *beside(cluster.dir / node for node in ARCHIVERS))
    print(done.returncode, done.stdout.decode(), done.stderr.decode()[-400:])
    if b"--newer" in done.stderr:
        cluster.must("restore", backup, *beside(cluster.dir / node for node in ARCHIVERS), "--newer=archive")
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the synced sword is now {value!r}")
