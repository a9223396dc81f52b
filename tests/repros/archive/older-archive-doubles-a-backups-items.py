#!/usr/bin/env python3
# Marks: test
"""A backup and the archive each have a transaction whole or not at all, and a restore from the archive
brings no deleted key back (docs/backup.md; docs/archive.md).

Archiving is switched off, swords are sold, and a backup is taken. Power and etcd are lost. In a new cluster
the operator restores the backup and then the archive, as the manual says. Each sword must have one owner. In
the control archiving stays on.
"""

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
TRADES = [(f"inventory:seller:{n}", f"inventory:buyer:{n}") for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put({seller: "sword" for seller, _ in TRADES})
        client.sync("", all_keys=True)
        if not CONTROL:
            cluster.must("archive", "--off")
        for seller, buyer in TRADES:
            assert client.commit([tessera.Step.delete(seller), tessera.Step.put(buyer, "sword")])
    cluster.must("backup", backup)
    cluster.lose_etcd_too()
    cluster.restore_both(backup)
    with cluster.client() as client:
        owners = [sum(client.get(key) is not None for key in trade) for trade in TRADES]
verdict(set(owners) == {1}, f"of {len(TRADES)} swords, {owners.count(2)} are doubled, {owners.count(0)} gone")
