#!/usr/bin/env python3
"""Status does not call a new cluster's data unreadable, or point to `accept-loss`, while all its servers are
up.

`create` returns at once if no keeper has registered yet, as happens when steps 5 and 6 of "Start a cluster"
run from one script. Status then runs while the keepers lay the cluster out. In the control it runs after
`tessera wait`.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand(servers=9, keepers=0, code="4+2", shards=16, memory="512MiB") as cluster:
    for n in range(3):
        cluster.spawn(
            *cluster.command("keeper", name=f"keeper-{n}"), stderr=open(cluster.dir / f"k{n}.log", "w")
        )
    while CONTROL and cluster.run("wait").returncode:
        time.sleep(0.5)
    seen, end = set(), time.monotonic() + 5
    while time.monotonic() < end:
        seen.update(cluster.run("status").stdout.decode().splitlines()[:1])
verdict(not any("UNREADABLE" in line for line in seen), sorted(seen))
