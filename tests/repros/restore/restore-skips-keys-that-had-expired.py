#!/usr/bin/env python3
# Marks: test
"""A restore writes each key of the backup that was absent when it began (docs/backup.md).

Promise: P133. There is no fault. After the backup, a job gives 200 inventories a life of 0.2 s by
mistake. A second after they have expired (or `--wait N`), the operator restores with --keep-existing.
In the control the job deletes them.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
WAIT = float(sys.argv[sys.argv.index("--wait") + 1]) if "--wait" in sys.argv else 1
KEYS = [f"inventory:{n}" for n in range(200)]
with Cluster(memory="256MiB", shards=2) as cluster:
    store, backup = Resp(cluster.gateway(unordered=True)), cluster.dir / "monday.backup"
    store.all(("SET", key, "sword") for key in KEYS)
    cluster.run("backup", backup).check_returncode()
    store.all(("DEL", key) if CONTROL else ("PEXPIRE", key, 200) for key in KEYS)
    time.sleep(0.2 + WAIT)
    if any(store.all(("EXISTS", key) for key in KEYS)):
        sys.exit("a key has not expired")
    done = cluster.run("restore", backup, "--keep-existing")
    done.check_returncode()
    absent = store.all(("GET", key) for key in KEYS).count(None)
verdict(not absent, f"{absent} of 200 are still absent after {done.stdout.decode().splitlines()[0]!r}")
