#!/usr/bin/env python3
"""After a loss of everything, archived keys come from the backup if that is newer (docs/recovery.md).

The archivers are down for a while, in which players get items and a scan is taken. Then the power is cut, and
the scan is restored with the archive. A refusal is right too. The control takes a backup at one instant.
"""

import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(200)]

with Archived(shards=2) as cluster:
    cluster.other_keys, backup = "backup", cluster.dir / "monday.backup"
    cluster.archive("inventory:")
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(KEYS[:100], "stick"))
        client.sync("", all_keys=True)
        cluster.kill(*ARCHIVERS)
        for node in ARCHIVERS:
            del cluster.processes[node]
        client.multi_put(dict.fromkeys(KEYS, "sword"))
    time.sleep(12)
    cluster.must("backup", backup, *["--scan"] * (not CONTROL))
    cluster.cut_power()
    cluster.accept_loss()
    done = cluster.run("restore", backup, *beside(cluster.dir / node for node in ARCHIVERS))
    print(done.returncode, done.stdout.decode(), done.stderr.decode()[-400:])
    if done.returncode:
        cluster.must("restore", backup, "--without-archive")
    with cluster.client() as client:
        values = client.multi_get(KEYS)
old, absent = values.count(b"stick"), values.count(None)
verdict(old + absent == 0, f"of {len(KEYS)} keys of the named backup, {old} are older and {absent} absent")
