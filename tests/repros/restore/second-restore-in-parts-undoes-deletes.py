#!/usr/bin/env python3
# Marks: test
"""A key that is deleted during a restore in parts stays deleted, also at a second restore of that backup.

Promise: docs/backup.md, "Restoring". There is no fault. A backup is restored in two parts, and later once
more. Between the parts of the second restore the game reads and sells every item that it finds. In the
control the first restore is left out.
"""

import time

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
ITEMS = [f"sword:{n}" for n in range(1000)]
with Cluster(memory="256MiB", shards=2) as cluster:
    store, backup = Resp(cluster.gateway(unordered=True)), cluster.dir / "monday.backup"
    store.all(("SET", item, 1) for item in ITEMS)
    cluster.run("backup", backup).check_returncode()
    for part in () if CONTROL else ("1/2", "2/2"):
        cluster.run("restore", backup, "--keep-existing", part=part).check_returncode()
    until(lambda: b"RESTORING" not in cluster.run("status").stdout, 20, "the first restore has ended")

    cluster.run("restore", backup, "--keep-existing", part="1/2").check_returncode()
    time.sleep(3)
    is_open = b"RESTORING" in cluster.run("status").stdout
    sold = sum(store.all(("DEL", item) for item in ITEMS))
    cluster.run("restore", backup, "--keep-existing", part="2/2").check_returncode()
    back = sum(store.all(("EXISTS", item) for item in ITEMS))
verdict(
    not back,
    f"between the parts status {'said' if is_open else 'did not say'} RESTORING; {back} of {sold} sold items"
    " are back",
)
