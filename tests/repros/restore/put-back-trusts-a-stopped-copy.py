#!/usr/bin/env python3
# Marks: test
"""`restore --at` refuses to undo half of a later transaction, also if one archiver had stopped before it.

Promises: docs/archive.md, P38, P125. One archiver crashes. Ann then sells her sword to Bo in a transaction,
which the other has. The operator puts Ann back, and names the dead archiver's folder and the live one. In the
control the archiver crashes after the trade.
"""

import time
from datetime import datetime, timezone

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
with Archived(shards=2) as cluster:
    cluster.archive("inventory:")
    client = cluster.client()
    client.multi_put({"inventory:ann": "sword", "inventory:bo": "gold"})
    client.sync("inventory:ann"), client.sync("inventory:bo")
    time.sleep(3)
    then = f"{datetime.now(timezone.utc):%Y-%m-%dT%H:%M:%SZ}"
    time.sleep(4)
    if not CONTROL:
        cluster.kill("archiver-0")
    assert client.commit(
        [tessera.Step.put("inventory:ann", "gold"), tessera.Step.put("inventory:bo", "sword")]
    )
    time.sleep(4)
    cluster.kill("archiver-0")
    copies = [cluster.dir / "archiver-0", ARCHIVERS["archiver-1"]]
    done = cluster.run("restore", *copies, "--at", then, "--key=inventory:ann", "--overwrite")
    has = client.multi_get(["inventory:ann", "inventory:bo"])
verdict(
    has.count(b"sword") == 1 and b"inventory:bo" in done.stderr,
    f"the restore exited with {done.returncode} and said {done.stderr[-200:]}; Ann and Bo have {has}",
)
