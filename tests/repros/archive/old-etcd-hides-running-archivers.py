#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and the archive bring back the keys of both (docs/archive.md, "After a loss").

The cluster and etcd are backed up, and then the archive is set up. After a power cut everything starts as it
was, but etcd from that copy. The operator restores the backup and then the archive. In the control only the
archive is restored.
"""

import time

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, until, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys([*KEYS[:25], "inventory:sold"], "nothing"))
        cluster.must("backup", backup)
        put_etcd_back = cluster.copy_disk("etcd-0")
        until(lambda: cluster.run("archive").returncode == 0, 30, "etcd is back")
        cluster.archive("inventory:")
        client.multi_put(dict.fromkeys(KEYS, "sword"))
        client.delete("inventory:sold")
        client.sync("", all_keys=True)
    cluster.cut_power(put_etcd_back)
    cluster.accept_loss()
    end = time.monotonic() + 30
    while "lists no archiver" not in (cluster.dir / "archivers.log").read_text() and time.monotonic() < end:
        time.sleep(0.1)
    if not CONTROL:
        cluster.run("accept-loss", "--yes", "--no-backup")
    cluster.restore_both(backup)
    with cluster.client() as client:
        wrong = sum(client.get(key) != b"sword" for key in KEYS) + (client.get("inventory:sold") is not None)
verdict(wrong == 0, f"{wrong} synced writes are undone")
