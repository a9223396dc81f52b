#!/usr/bin/env python3
# Marks: test
"""After a loss of every key, all values are those of the backup that is named last (docs/recovery.md).

The operator restores both parts of Tuesday's backup, and then one of Monday's by mistake. etcd goes back to a
copy from between them, and the operator finishes with Tuesday's. In the control etcd keeps its data.
"""

from lib.archived import Archived, beside
from lib.harness import CONTROL, isolate_with_package, until, verdict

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
    cluster.restore_parts(cluster.dir / "tuesday")
    put_etcd_back = cluster.copy_disk("etcd-0")
    wrong_part = "restore", cluster.dir / "monday", "--keep-existing", "--part", "1/2", *beside()
    until(lambda: cluster.run(*wrong_part).returncode == 0, 60, "etcd is back, and the part is restored")
    if not CONTROL:
        cluster.kill("etcd-0")
        put_etcd_back()
        cluster.boot("etcd-0")
        until(lambda: cluster.run("recover-etcd").returncode == 0, 60, "recover-etcd")
    cluster.must("restore", cluster.dir / "tuesday", "--finish", *beside())
    with cluster.client() as client:
        wrong = len(KEYS) - client.multi_get(KEYS).count(b"tuesday")
verdict(wrong == 0, f"{wrong} of {len(KEYS)} keys do not have the value of the backup that was named last")
