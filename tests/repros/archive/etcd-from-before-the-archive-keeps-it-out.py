#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and the archive bring back the keys of both (docs/archive.md, "After a loss").

The cluster and etcd are backed up, and then the archive is set up. After a power cut etcd comes back from
that copy. The operator restores the backup and then the archive. In the control etcd is copied last.
"""

import shutil
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(50)]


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
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(KEYS[:25], "nothing"))
        cluster.must("backup", backup)
        if not CONTROL:
            copy_etcd()
        cluster.archive("inventory:")
        client.multi_put(dict.fromkeys(KEYS, "sword"))
        client.sync("", all_keys=True)
    if CONTROL:
        copy_etcd()
    cluster.kill(*ARCHIVERS)
    for node in ARCHIVERS:
        del cluster.processes[node]
    cluster.cut_power(put_etcd_back)
    cluster.accept_loss()
    cluster.restore_both(backup, folders)
    with cluster.client() as client:
        wrong = sum(client.get(key) != b"sword" for key in KEYS)
verdict(wrong == 0, f"{wrong} of {len(KEYS)} synced keys are old or absent")
