#!/usr/bin/env python3
"""After a restore in parts, a large list that the game deleted meanwhile is absent or whole, and never
"lost".

There is no fault. The game deletes the lists between part 1 and part 2 of a restore with --keep-existing. In
the control it does so before both.
"""

import os
import time
from collections import Counter

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

LISTS = [f"log:{n}{{@{n % 2}}}" for n in range(20)]

isolate()
with Cluster(memory="256MiB", shards=2) as cluster:
    store, backup = Resp(cluster.gateway(timeout_ms=10_000)), cluster.dir / "monday.backup"
    for key in LISTS:
        store("RPUSH", key, *(os.urandom(100) for _ in range(2000)))
    time.sleep(1)
    cluster.run("backup", backup).check_returncode()
    for step in ("delete", "1/2", "2/2") if CONTROL else ("1/2", "delete", "2/2"):
        if step == "delete":
            assert store.all(("DEL", key) for key in LISTS) == [1] * len(LISTS)
            time.sleep(3)
        else:
            cluster.run("restore", backup, "--keep-existing", part=step).check_returncode()
    replies = Resp(cluster.gateway(timeout_ms=10_000)).all(("LRANGE", key, 0, -1) for key in LISTS)
found = Counter(reply.split()[0] if isinstance(reply, Refused) else len(reply) for reply in replies)
verdict(
    set(found) <= {0, 2000},
    f"both parts exited with 0, and the lists have these lengths or errors: {dict(found)}",
)
