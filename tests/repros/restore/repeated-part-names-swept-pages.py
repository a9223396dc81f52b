#!/usr/bin/env python3
"""A part of a restore that stops can be run again, and the keys then are as the backup has them
(docs/backup.md).

The operator rolls a serving cluster back in two parts, with --overwrite. Part 2 ends. Part 1 is killed after
it has written a large list, and is run again. Meanwhile the game pushes to that list, and deletes nothing. In
the control the game pushes nothing.
"""

import os
import sys
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

LISTS = [f"log:{n}{{@0}}" for n in range(20)]

isolate()
with Cluster(servers=6, memory="512MiB", shards=2) as cluster:
    store, backup = Resp(cluster.gateway()), cluster.dir / "monday.backup"
    for key in LISTS:
        store("RPUSH", key, *(os.urandom(100) for _ in range(1000)))
    for n in range(300):  # Large collections come last, by their names, so these keep the part busy.
        store("RPUSH", f"trace:{n}{{@0}}", *[b"." * 1000] * 900)
    cluster.fill("item:", 400_000, 100)
    cluster.run("backup", backup).check_returncode()
    store.all(("RPUSH", key, "after the backup") for key in LISTS)

    cluster.run("restore", backup, "--overwrite", part="2/2").check_returncode()
    first = cluster.start("restore", backup, "--overwrite", part="1/2", threads=1)
    written = until(lambda: [key for key in LISTS if store("LLEN", key) == 1000], 30, "a list is written")
    first.kill()
    if first.wait() == 0:
        sys.exit("the part had ended")
    for key in written * (0 if CONTROL else 12):
        store("RPUSH", key, *(os.urandom(100) for _ in range(400)))
        time.sleep(0.02)
    time.sleep(2)

    again = cluster.run("restore", backup, "--overwrite", part="1/2")
    store = Resp(cluster.gateway())
    lost = [
        reply
        for key in LISTS
        if isinstance(reply := store("LRANGE", key, 0, -1), Refused) or len(reply) != 1000
    ]
verdict(
    again.returncode == 0 and not lost,
    f"the repeat exited with {again.returncode}; the first try had written {len(written)} lists, and"
    f" {len(lost)} are"
    f" not as the backup has them{': ' + str(lost[0])[:80] if lost else ''}",
)
