#!/usr/bin/env python3
"""A 2+2 group of five servers becomes whole again after a loss with nobody's help, and then
survives two more.

Promises C6, C2 and B5. In the control the operator removes the dead server first. Four servers and
their voter survive the same two losses, so the spare must not take that away.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import must, summary
from lib.racked import Racked

isolate()
with Racked(groups="00000", voters=1, code="2+2", shards=1) as cluster:
    cluster.load("put", "k", 1000, 500)
    until_puts_work = cluster.prober()
    cluster.kill(dead := cluster.servers[-1])
    time.sleep(4)
    if CONTROL:
        must(cluster, "remove-server", cluster.addresses[dead])
    whole = cluster.tell("wait", timeout_s=15) == 0
    print(summary(cluster))
    cluster.kill(*cluster.servers[:2])
    waited = until_puts_work(12)
verdict(
    whole and waited is not None,
    f"whole after one loss: {whole}; puts work after two more: {waited is not None}",
)
