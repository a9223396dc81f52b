#!/usr/bin/env python3
"""A backup that exits with 0 has every key that was written before it began and never deleted.

docs/backup.md ("For each key, it holds the last write acknowledged before the backup began, or a later one"),
and the same for a scan. A backup is held up (SIGSTOP here, for a stalled disk or Ctrl-Z) while two holders of
blocks die and the runbook's accept-loss and restore bring every key back. A SCAN's cursor is kept over the
same time. The control has the same pause and no loss. A restored key goes to another slot than its lost one,
perhaps behind the cursor, and neither LossTaker (src/keeper/repair/loss_taker.cpp) nor give_up_index
(losses.cpp) raises View::rehashes, which is all that makes a scan start a shard again (client/read/scan.cpp).
"""

import signal
import subprocess
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict
from lib.membership import census, lose_two_holders_of_blocks, must, tally

isolate()
KEYS, SIZE = 100_000, 2000
with Cluster(servers=6, memory="1GiB", shards=1) as cluster:
    cluster.has_backup = True
    census(cluster, "put", "k", KEYS, SIZE)
    until(lambda: cluster.status()["log_bytes"] == 0, 20, "the log is folded")
    must(cluster, "backup", cluster.dir / "monday")
    store, cursor, scanned = Resp(cluster.gateway(threads=1)), b"0", set()
    while len(scanned) < KEYS / 2:
        cursor, keys = store("SCAN", cursor, "COUNT", 1000)
        scanned.update(keys)
    backup = cluster.start("backup", cluster.dir / "tuesday", threads=1, stdout=subprocess.PIPE)
    while sum(f.stat().st_size for f in cluster.dir.glob("tuesday.partial*")) < KEYS * SIZE / 3:
        time.sleep(0.001)
    backup.send_signal(signal.SIGSTOP)
    if not CONTROL:
        lose_two_holders_of_blocks(cluster)
        must(cluster, "accept-loss", yes=True)
    print(must(cluster, "restore", cluster.dir / "monday", keep_existing=True, without_archive=True))
    backup.send_signal(signal.SIGCONT)
    print(backup.communicate()[0].decode().strip(), "; exit code", backup.returncode)
    while cursor != b"0":
        cursor, keys = store("SCAN", cursor, "COUNT", 1000)
        scanned.update(keys)
    print("the cluster:", tally(census(cluster, "get", "k", KEYS, SIZE)))
    with Cluster(servers=6, memory="1GiB") as other:
        if backup.returncode == 0:
            must(other, "restore", cluster.dir / "tuesday")
        missing = census(other, "get", "k", KEYS, SIZE).count("a") if backup.returncode == 0 else 0
verdict(
    missing == 0 and len(scanned) == KEYS,
    f"of {KEYS} keys, the backup lacks {missing}, and the scan missed {KEYS - len(scanned)}",
)
