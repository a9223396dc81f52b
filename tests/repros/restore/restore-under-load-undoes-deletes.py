#!/usr/bin/env python3
"""A key that an application has read and deleted does not come back through the restore that it is waiting
for.

Items: L58, P2 and P131. An empty cluster is loaded with `restore --keep-existing`, which is interrupted and
run again, as docs/backup.md says. Between the two runs an application sells the items that it finds. None may
come back. In the control the first run is not interrupted.
"""

import signal

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
with Cluster(memory="256MiB", shards=2) as old, Cluster(memory="256MiB", shards=2) as cluster:
    items = [f"sword:{n}" for n in range(2000)]
    old.fill("other:", 300_000, 200)
    assert set(Resp(old.gateway(unordered=True)).all(("SET", item, "sharp") for item in items)) == {"OK"}
    old.run("backup", file := old.dir / "monday.backup").check_returncode()
    store = Resp(cluster.gateway(unordered=True))
    restore = cluster.start("restore", file, "--keep-existing", threads=1)
    until(lambda: b"sharp" in store.all(("GET", item) for item in items[:200]), 60, "the first keys are back")
    if not CONTROL:
        restore.send_signal(signal.SIGINT)
    code = restore.wait()
    assert (code == 0) == CONTROL, code
    sold = [
        item for item, value in zip(items, store.all(("GETDEL", item) for item in items)) if value == b"sharp"
    ]
    if code:
        cluster.run("restore", file, "--keep-existing").check_returncode()
    back = store.all(("GET", item) for item in sold).count(b"sharp")
verdict(not back, f"{back} of {len(sold)} items whose delete was confirmed are back")
