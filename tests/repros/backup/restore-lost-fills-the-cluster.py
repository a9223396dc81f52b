#!/usr/bin/env python3
"""The runbook's restore brings the lost keys back into a cluster that held them with room to spare.

docs/runbook.md (TesseraDataUnreadable, step 4) and docs/backup.md ("if a restore stops part way, run it
again"). A cluster of small values is about half full. Two holders of blocks die at 4+1 and start again empty.
No application writes. The control uses `accept-loss --no-backup`, which leaves no lost slots. A restored key
takes a new slot beside its lost one, so the index must grow. Each rehash once multiplied the lost slots,
which counted as keys, so it grew again until the cluster was full.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census, lose_two_holders_of_blocks, must, summary, tally

isolate()
KEYS, SIZE = 1_600_000, 30
Cluster.has_backup = not CONTROL
with Cluster(memory="256MiB", shards=4, fold_age_ms=200) as cluster:
    backup = cluster.dir / "backup"
    if set(census(cluster, "put", "k", KEYS, SIZE)) != {"="}:
        sys.exit("the keys were not stored")
    must(cluster, "backup", backup, threads=2)
    time.sleep(10)  # The indexes settle at their usual load.
    print(summary(cluster, 3))
    lose_two_holders_of_blocks(cluster)
    must(cluster, "accept-loss", yes=True, timeout_s=120)
    for attempt in range(3):
        done = cluster.run("restore", backup, "--keep-existing", threads=2)
        print("restore exits with", done.returncode, (done.stderr or done.stdout).decode().splitlines()[-1])
        if done.returncode == 0:
            break
        time.sleep(10)
    print(summary(cluster, 3))
    letters = census(cluster, "get", "k", KEYS, SIZE)
    print("puts of new keys:", tally(census(cluster, "put", "new", 1000, SIZE)))
verdict(set(letters) == {"="}, f"after {attempt + 1} restores: {tally(letters)}")
