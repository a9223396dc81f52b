#!/usr/bin/env python3
# Marks: test
"""A synced trade outlasts a power cut whole. A backup's restore "leaves the archived keys out, or those that
were archived when it was taken if none are now", in either order (docs/archive.md).

etcd is copied before the archive is set up. A backup is taken, and swords are sold and synced. After a power
cut etcd starts from the copy, and the operator restores the archive and then the backup. In the control etcd
keeps its disk.
"""

import shutil

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, until, verdict

tessera = isolate_with_package()
TRADES = [(f"inventory:seller:{n}", f"inventory:buyer:{n}") for n in range(50)]


def put_etcd_back():
    if not CONTROL:
        shutil.rmtree(cluster.dir / "etcd-0")
        (cluster.dir / "old").rename(cluster.dir / "etcd-0")


with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.kill("etcd-0")
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
    cluster.boot("etcd-0")
    until(lambda: cluster.run("archive").returncode == 0, 30, "etcd is back")
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put({seller: "sword" for seller, _ in TRADES})
        cluster.must("backup", backup)
        for seller, buyer in TRADES:
            assert client.commit([tessera.Step.delete(seller), tessera.Step.put(buyer, "sword")])
        client.sync("", all_keys=True)
    cluster.kill(*ARCHIVERS)
    for node in ARCHIVERS:
        del cluster.processes[node]
    cluster.cut_power(put_etcd_back)
    cluster.accept_loss()
    cluster.restore_both(backup, [cluster.dir / node for node in ARCHIVERS], archive_first=True)
    with cluster.client() as client:
        owners = [sum(client.get(key) is not None for key in trade) for trade in TRADES]
verdict(set(owners) == {1}, f"of {len(TRADES)} swords, {owners.count(2)} are doubled, {owners.count(0)} gone")
