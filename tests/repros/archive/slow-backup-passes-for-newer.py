#!/usr/bin/env python3
"""A synced write outlasts a power cut (docs/archive.md).

A backup goes through a slow pipe to another machine. Its instant has passed, and it is still writing the
changes that it had held, when a purchase is synced and the cluster loses power. The backup ends well. The
operator restores it with the archive. With --archivers only they go out at that moment, and the rest later.
In the control the backup ends before the purchase. All clocks are right.
"""

import re
import subprocess
import sys
import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
OLD, NEW = b"before" * 5000, b"during" * 5000

with Archived(shards=1) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "stick", "--sync")
    with cluster.client() as client:
        for n in range(300):
            client.put(f"match:{n:03}", OLD)
        taking = cluster.start("backup", "-", stdout=subprocess.PIPE)
        copied = taking.stdout.read(2_000_000)
        # The base has passed these keys, so their new values come only at the instant.
        for key in set(re.findall(rb"match:\d{3}", copied)):
            client.put(key, NEW)
    while NEW not in copied[-100_000:]:
        copied += taking.stdout.read(50_000) or sys.exit("the backup has no change")
    if CONTROL:
        copied += taking.stdout.read()
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.kill(*(ARCHIVERS if "--archivers" in sys.argv else cluster.processes))
    time.sleep(1)
    copied += taking.stdout.read()
    if taking.wait():
        sys.exit("the backup has failed")
    backup = cluster.dir / "monday.backup"
    backup.write_bytes(copied)
    cluster.lose_etcd_too() if "--new" in sys.argv else None
    if "--new" not in sys.argv:
        for node in ARCHIVERS:
            cluster.kill(node)
            del cluster.processes[node]
        cluster.cut_power()
        cluster.accept_loss()
    done = cluster.run("restore", backup, *beside(cluster.dir / node for node in ARCHIVERS))
    print(done.returncode, done.stdout.decode())
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the synced sword is now {value!r}")
