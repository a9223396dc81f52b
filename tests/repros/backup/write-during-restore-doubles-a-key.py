#!/usr/bin/env python3
"""A write that is acknowledged while a restore runs is what every later get returns.

B1, B2, and docs/backup.md (lost keys "take no writes"; the restore keeps an existing key). Two holders of
blocks die at 4+1, so no epoch changes. The operator follows the runbook. The gateway that last wrote the keys
keeps running. While the restore runs, it writes keys that the restore has just made readable. There is no
other fault. In the control another gateway makes those writes. The last writer logs under its held number, in
the key's old slot. That slot once kept its version when it was given up, so the write went on there. The
restore had put the key in another slot, so it existed twice for good.
"""

import sys
import time
from collections import Counter

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, value_of, verdict
from lib.membership import census, lose_two_holders_of_blocks, must

isolate()
KEYS = [f"player{n}" for n in range(4000)]
Cluster.has_backup = True
with Cluster(memory="512MiB", fold_age_ms=200) as cluster:
    backup = cluster.dir / "backup"
    census(cluster, "put", "other", 100_000, 2000)  # So that the restore takes a moment.
    time.sleep(3)
    game, other = Resp(cluster.gateway(threads=1)), Resp(cluster.gateway(threads=1))
    if {game("SET", key, value_of(key, 0, 2000)) for key in KEYS} != {"OK"}:
        sys.exit("the keys were not stored")
    must(cluster, "backup", backup, threads=1)
    time.sleep(2)
    lose_two_holders_of_blocks(cluster)
    must(cluster, "accept-loss", yes=True, timeout_s=90)
    waiting = [key for key in KEYS if isinstance(other("GET", key), Refused)]
    restore, written = (
        cluster.start("restore", backup, keep_existing=True, without_archive=True, threads=1),
        [],
    )
    while restore.poll() is None and waiting:
        key = waiting.pop(0)
        if isinstance(other("GET", key), Refused):
            waiting.append(key)
        elif (other if CONTROL else game)("SET", key, "new") == "OK":
            written.append(key)
    if restore.wait() or not written:
        sys.exit("the restore failed, or no write came in time")
    must(cluster, "wait", timeout_s=20)
    fresh = Resp(cluster.gateway(threads=1))
    old = sum(fresh("GET", key) != b"new" for key in written)
    listed = Counter(must(cluster, "scan", "player").split())
    deleted = [key for key in written if fresh("DEL", key) == 1]
    back = sum(fresh("GET", key) is not None for key in deleted)
verdict(
    not old and not back,
    f"of {len(written)} acknowledged puts, {old} read as the backup's value, "
    f"{sum(n > 1 for n in listed.values())} "
    f"keys are listed twice, and {back} are present after a delete",
)
