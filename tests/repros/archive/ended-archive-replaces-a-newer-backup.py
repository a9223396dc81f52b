#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup brings back the keys that are not archived (docs/archive.md, "After a loss").

The archive is turned off, the keys change, and a backup is taken. A power cut takes etcd too. The backup's
restore says "If the old cluster had an archive, now restore that", and the operator does. That must be
refused or do no harm. In the control the archive stays on.
"""

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(KEYS[:25], "old"))
        client.sync("", all_keys=True)
        if not CONTROL:
            cluster.must("archive", "--off")
        client.multi_put(dict.fromkeys(KEYS, "new"))
        if CONTROL:
            client.sync("", all_keys=True)
    cluster.must("backup", backup)
    cluster.lose_etcd_too()
    cluster.restore_both(backup)
    with cluster.client() as client:
        values = [client.get(key) for key in KEYS]
old, absent = values.count(b"old"), values.count(None)
verdict(
    old + absent == 0, f"of {len(KEYS)} keys that the backup restored, {old} are older and {absent} absent"
)
