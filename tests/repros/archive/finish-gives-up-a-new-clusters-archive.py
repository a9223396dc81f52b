#!/usr/bin/env python3
# Marks: test
"""`restore --finish` gives up no archived keys without `--without-archive` (CHANGELOG.md, "Upgrading").

A power cut takes etcd too. The operator creates a cluster for the restore, and restores the backup first, in
two parts and with `--finish`, as docs/backup.md says. The archive comes next. In the control the backup is
restored in one part, which needs no `--finish`.
"""


from lib.archived import Archived, beside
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
    if CONTROL:
        cluster.restore_both(backup)
    else:
        cluster.restore_parts(backup)
        cluster.run("restore", "--finish")
        cluster.run("restore", backup, "--finish", *beside())
    with cluster.client() as client:
        values = [client.get(key) for key in KEYS]
old, absent = values.count(b"nothing"), values.count(None)
verdict(
    old + absent == 0,
    f"of {len(KEYS)} synced keys, {old} are old and {absent} absent",
)
