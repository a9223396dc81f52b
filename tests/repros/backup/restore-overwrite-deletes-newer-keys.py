#!/usr/bin/env python3
"""`restore --overwrite` leaves a key that was created after the backup.

docs/backup.md says that a restore deletes nothing. A key is written with a request id and deleted, the backup
is made, and the key is created again. In the control the first write has no request id. A backup that held
the absent key's record, for its ids, once had it deleted.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import must

isolate()
with Cluster(memory="256MiB") as cluster:
    backup = cluster.dir / "backup"
    must(cluster, "put", "other", "1")
    must(cluster, "put", "sword", "first", *([] if CONTROL else ["--request-id", "order-1"]))
    must(cluster, "del", "sword")
    must(cluster, "backup", backup)
    must(cluster, "put", "sword", "bought")
    print(must(cluster, "restore", backup, overwrite=True))
    value = cluster.run("get", "sword").stdout
verdict(value == b"bought", f"the key that was created after the backup is {value.decode() or 'absent'}")
