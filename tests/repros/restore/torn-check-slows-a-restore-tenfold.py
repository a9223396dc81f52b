#!/usr/bin/env python3
"""The restore after a loss takes about as long whether or not the cluster has had a transaction.

Promises: P135, and "ten times the usual size". The backup has 200,000 keys. Two servers that hold only blocks
crash, and the operator restores with --allow-torn. This is done in two clusters, of which the second has had
20 transactions. In the control it has had none.
"""

import time

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict


def seconds_to_restore(transactions: int) -> float:
    with Archived(shards=2, memory="512MiB") as cluster:
        backup = cluster.dir / "monday.backup"
        cluster.fill("profile:", 200_000, 200)
        with cluster.client() as client:
            for n in range(transactions):
                assert client.commit([tessera.Step.put(f"ann:{n}", "1"), tessera.Step.put(f"bo:{n}", "1")])
        cluster.must("backup", backup)
        cluster.lose_blocks()
        began = time.monotonic()
        cluster.must("restore", backup, "--keep-existing", "--without-archive", "--allow-torn")
        return time.monotonic() - began


tessera = isolate_with_package()
plain, traded = seconds_to_restore(0), seconds_to_restore(0 if CONTROL else 20)
verdict(traded < 3 * plain + 1, f"the restore took {plain:.1f} s, and in the second cluster {traded:.1f} s")
