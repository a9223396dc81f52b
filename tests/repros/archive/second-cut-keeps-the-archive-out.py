#!/usr/bin/env python3
# Marks: test
"""A backup leaves the archived keys to the archive (docs/archive.md, "After a loss").

A power cut takes etcd too. The operator creates a cluster for the restore, and restores the backup. The power
fails again before the archive's turn, so the operator accepts the loss and repeats the steps. In the control
there is no second cut.
"""


from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict


tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(50)]

with Archived(shards=4) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys([*KEYS[:25], "profile:ann"], "nothing"))
        cluster.must("backup", backup)
        client.multi_put(dict.fromkeys(KEYS, "sword"))
        client.sync("", all_keys=True)
    cluster.lose_etcd_too()
    cluster.restore_parts(backup)
    if not CONTROL:
        cluster.cut_power()
        cluster.accept_loss()
    cluster.restore_both(backup)
    with cluster.client() as client:
        values = [client.get(key) for key in KEYS]
old, absent = values.count(b"nothing"), values.count(None)
verdict(
    old + absent == 0,
    f"of {len(KEYS)} synced keys, {old} are old and {absent} absent",
)
