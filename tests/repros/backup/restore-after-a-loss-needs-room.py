#!/usr/bin/env python3
"""The runbook's restore brings the lost keys back into a cluster of small values that was 92% full.

A restored key takes a new slot beside its lost one, which would double the indexes. The
control uses `accept-loss --no-backup`, which leaves no lost slots.
"""

import sys
import time
from collections import Counter

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census, lose_two_holders_of_blocks, must, tally

isolate()
SAMPLE, SIZE = 400_000, 30
Cluster.has_backup = not CONTROL
with Cluster(memory="192MiB", fold_age_ms=200) as cluster:
    census(cluster, "put", "k", SAMPLE, SIZE), time.sleep(3)
    sampled = cluster.status()
    # So early, status overestimates the room for small values by about a twentieth.
    KEYS = int(0.87 * SAMPLE * sampled["usable_bytes"] / sampled["live_bytes"])
    if set(puts := census(cluster, "put", "k", KEYS, SIZE)) != {"="}:
        sys.exit(f"the keys were not stored: {Counter(puts)}")
    must(cluster, "backup", cluster.dir / "backup", threads=2)
    time.sleep(10)  # The indexes settle at their usual load.
    status = cluster.status()
    share = status["live_bytes"] / status["usable_bytes"]
    lose_two_holders_of_blocks(cluster)
    must(cluster, "accept-loss", yes=True, timeout_s=120)
    done = cluster.run("restore", cluster.dir / "backup", keep_existing=True, threads=2)
    gets = census(cluster, "get", "k", KEYS, SIZE)
verdict(
    done.returncode == 0 and set(gets) == {"="},
    f"{share:.0%} full; the restore exits with {done.returncode} {done.stderr[-200:]}; {tally(gets)}",
)
