#!/usr/bin/env python3
"""A dead server is failed over within 10 s after one of three etcd members was reinstalled as a cluster of
one, since the other two keep their quorum.
"""

import shutil
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand(etcds=3) as cluster:
    cluster.kill("etcd-0")
    time.sleep(4)
    if not CONTROL:
        shutil.rmtree(cluster.dir / "etcd-0")
        cluster.boot("etcd-0", members=["etcd-0"])
    time.sleep(4)
    waited = cluster.failover_seconds(20)
    print(cluster.run("status").stdout.decode())
verdict(
    waited is not None and waited <= 10,
    f"{'no service 20' if waited is None else f'service {waited:.1f}'} s after a server's death (goal 10)",
)
