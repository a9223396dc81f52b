#!/usr/bin/env python3
"""A backup that succeeds holds every page of its collections, also if a restore was running at its instant.

A restore may write a head before its pages. The backup notices the gap, but then asks the live cluster, which
has the pages by then, and exits with 0. In the control the lists are short, and have no pages.
"""

import random
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

KEYS, BATCHES, SECONDS = [f"log:{n}" for n in range(8)], 10, 30 if CONTROL else 75

isolate()
with Cluster(memory="256MiB", shards=2) as cluster, Cluster(memory="256MiB") as other:
    store = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    reader = Resp(other.gateway(threads=1, timeout_ms=10_000))
    for key in KEYS:
        store.all([("RPUSH", key, *["." * (1 if CONTROL else 1000)] * 100)] * BATCHES, depth=1)
    time.sleep(2)
    monday, nightly = cluster.dir / "monday.backup", cluster.dir / "nightly.backup"
    if cluster.run("backup", monday).returncode:
        raise SystemExit("the first backup failed")
    good, lost, end = 0, [], time.monotonic() + SECONDS
    while not lost and time.monotonic() < end:
        store("DEL", *KEYS)
        time.sleep(0.5)  # For their pages to go.
        nightly.unlink(missing_ok=True)
        backup = cluster.start("backup", nightly)
        time.sleep(random.uniform(0, 0.15))
        if cluster.run("restore", monday, "--overwrite").returncode:
            raise SystemExit("a restore failed")
        if backup.wait() != 0:
            continue
        good += 1
        if other.run("restore", nightly, "--overwrite").returncode:
            raise SystemExit("a backup that succeeded could not be restored")
        replies = [reader("LRANGE", key, 0, -1) for key in KEYS]
        lost = [reply for reply in replies if isinstance(reply, Refused) and reply.startswith("LOST")]
        reader("DEL", *KEYS)
if not good:
    raise SystemExit("no backup succeeded")
verdict(
    not lost, f"the last of {good} backups that exited with 0 had {len(lost)} unreadable lists {lost[:1]}"
)
