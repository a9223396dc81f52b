#!/usr/bin/env python3
# Marks: test
"""After a restore, "an order that was rolled back takes effect when it is sent again" (docs/backup.md).

An order comes after the backup. Its prefix is then dropped while the archivers are out, and the power fails.
The operator restores the backup and then the archive, and the order is sent again. In the control the prefix
stays.
"""

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate, verdict

isolate()
ORDER = "incr", "gems:ann", 100, "--request-id", "order-1182"

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:", "gems:")
    backup = cluster.dir / "monday.backup"
    cluster.must("put", "gems:ann", 5)
    cluster.must("backup", backup)
    cluster.must(*ORDER, "--sync")
    cluster.kill(*ARCHIVERS)
    prefixes = ["--prefix=inventory:"] + ["--prefix=gems:"] * CONTROL
    cluster.run("archive", *(f"--to={a}" for a in ARCHIVERS.values()), *prefixes, timeout_s=3)
    cluster.cut_power()
    cluster.accept_loss()
    cluster.restore_both(backup)
    cluster.must(*ORDER)
    gems = cluster.run("get", "gems:ann").stdout.decode()
verdict(gems == "105", f"5 gems and an order of 100, which has succeeded again, have left {gems}")
