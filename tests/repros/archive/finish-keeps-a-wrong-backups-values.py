#!/usr/bin/env python3
# Marks: test
"""After a loss of every key, the restore replaces whatever an earlier try has left (docs/recovery.md).

After a power cut the operator restores both parts of Monday's backup by mistake, then only one of Tuesday's,
and finishes with Tuesday's. The control restores nothing of Monday's.
"""

from lib.archived import Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"profile:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    with cluster.client() as client:
        for day in "monday", "tuesday":
            client.multi_put(dict.fromkeys(KEYS, day))
            cluster.must("backup", cluster.dir / day)
    cluster.must("put", "inventory:ann", "later", "--sync")
    cluster.lose_etcd_too()
    if not CONTROL:
        cluster.restore_parts(cluster.dir / "monday")
    cluster.restore_parts(cluster.dir / "tuesday", parts=["1/2"])
    cluster.must("restore", cluster.dir / "tuesday", "--finish", *beside())
    with cluster.client() as client:
        wrong = len(KEYS) - client.multi_get(KEYS).count(b"tuesday")
verdict(wrong == 0, f"{wrong} of {len(KEYS)} keys do not have the value of the backup that was named last")
