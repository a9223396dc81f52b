#!/usr/bin/env python3
"""While etcd is down indexes still grow, also if a holder of blocks died together with it.

The runbook's TesseraEtcdUnreachable. etcd falls silent, and a server without any home or standby dies at
the same moment. The commit of that death may not be drafted, so if it were sent and got no answer, no
resize could begin. In the control the server dies 8 s later, when the keepers have noticed etcd's silence.
"""

import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand() as cluster:
    assert not cluster.load("put", "before:", 220_000, 100)["failure"]
    time.sleep(3)
    holder = cluster.node_at(cluster.by_duty()[0])
    cluster.processes["etcd-0"].send_signal(signal.SIGSTOP)
    time.sleep(8 if CONTROL else 0)
    cluster.kill(holder)
    time.sleep(8)
    result = cluster.load("put", "during:", 700_000, 100)
verdict(not result["failure"], f"{result['stored']} of 700000 new keys were stored {result['failure']}")
