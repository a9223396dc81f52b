#!/usr/bin/env python3
"""While etcd is down indexes still grow, also if a home paused just as etcd fell silent.

The runbook's TesseraEtcdUnreachable. The home pauses for 1.5 s. The commit that would begin its failover gets
no answer and may not be drafted, so the term stays uncertain and begins no resize. In the control the pause
comes 8 s later, when the keepers have noticed etcd's silence.
"""

import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand() as cluster:
    assert not cluster.load("put", "before:", 220_000, 100)["failure"]
    time.sleep(3)
    home = cluster.processes[cluster.node_at(cluster.home())]
    cluster.processes["etcd-0"].send_signal(signal.SIGSTOP)
    time.sleep(8 if CONTROL else 0)
    home.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    home.send_signal(signal.SIGCONT)
    time.sleep(8)
    result = cluster.load("put", "during:", 700_000, 100)
verdict(not result["failure"], f"{result['stored']} of 700000 new keys were stored {result['failure']}")
