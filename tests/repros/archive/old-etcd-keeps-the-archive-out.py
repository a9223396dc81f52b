#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and the archive restore every synced write, in either order (docs/archive.md).

The archive gets a second prefix, and the cluster is backed up. After a power cut, etcd comes back from a copy
that was made before that change. The operator accepts the loss, and restores the backup and then the archive.
In the control etcd has kept its data.
"""

import shutil
import signal

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, until, verdict


tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(50)]


def put_etcd_back():
    if not CONTROL:
        shutil.rmtree(cluster.dir / "etcd-0")
        shutil.move(cluster.dir / "etcd-copy", cluster.dir / "etcd-0")


with Archived(shards=4) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("order:")
    cluster.processes["etcd-0"].send_signal(signal.SIGSTOP)
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "etcd-copy")
    cluster.processes["etcd-0"].send_signal(signal.SIGCONT)
    cluster.archive("order:", "inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys([*KEYS[:25], "profile:ann"], "nothing"))
        cluster.must("backup", backup)
        client.multi_put(dict.fromkeys(KEYS, "sword"))
        client.sync("", all_keys=True)
    cluster.cut_power(put_etcd_back)
    for node in ARCHIVERS:  # The control must not start cold either.
        cluster.kill(node)
    cluster.accept_loss()
    for node in ARCHIVERS:
        cluster.boot(node)
    until(lambda: cluster.run("restore", "--check", *ARCHIVERS.values()).returncode == 0, 20, "they answer")
    cluster.restore_both(backup)
    with cluster.client() as client:
        values = [client.get(key) for key in KEYS]
old, absent = values.count(b"nothing"), values.count(None)
verdict(
    old + absent == 0,
    f"of {len(KEYS)} synced keys, {old} are old and {absent} absent",
)
