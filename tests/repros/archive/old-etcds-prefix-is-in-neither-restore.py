#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and the archive bring back the keys of both (docs/archive.md, "After a loss").

etcd is copied, the profiles are taken out of the archive, and the first backup is taken. After a power cut
etcd comes back from that copy. The operator restores the archive and then the backup. In the control etcd
is copied last.
"""

import shutil
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"profile:{n}" for n in range(50)]


def copy_etcd():
    cluster.kill("etcd-0")
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "copy")
    cluster.boot("etcd-0")
    time.sleep(3)


def put_etcd_back():
    shutil.rmtree(cluster.dir / "etcd-0")
    shutil.move(cluster.dir / "copy", cluster.dir / "etcd-0")


with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    backup, folders = cluster.dir / "monday.backup", [cluster.dir / node for node in ARCHIVERS]
    cluster.archive("inventory:", "profile:")
    with cluster.client() as client:
        client.multi_put(dict.fromkeys([*KEYS, "inventory:ann"], "saved"))
    if not CONTROL:
        copy_etcd()
    cluster.archive("inventory:")
    cluster.must("backup", backup)
    cluster.must("sync", "inventory:ann")
    if CONTROL:
        copy_etcd()
    cluster.kill(*ARCHIVERS)
    for node in ARCHIVERS:
        del cluster.processes[node]
    cluster.cut_power(put_etcd_back)
    cluster.accept_loss()
    cluster.restore_both(backup, folders, archive_first=True)
    with cluster.client() as client:
        absent = [client.get(key) for key in KEYS].count(None)
verdict(absent == 0, f"{absent} of {len(KEYS)} backed-up keys are absent")
