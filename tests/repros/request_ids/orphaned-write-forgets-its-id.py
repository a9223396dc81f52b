#!/usr/bin/env python3
# Marks: long
"""A request id is remembered for ten minutes after a late failover has applied a dead client's write.

A failover applies a purchase 15 minutes after it was logged. Its client has been killed, and another sends it
again. In the control the failover comes after 20 s. This takes 16 minutes.
"""

from lib.harness import isolate, verdict
from lib.late_order import LateOrder
from lib.membership import must

isolate()
with LateOrder() as cluster:
    first = cluster.hold_up_order()
    first.kill(), first.wait()
    cluster.resume_keepers()
    assert must(cluster, "get", "gold") == "100"
    answer = cluster.game().communicate("")[0]
    gold = must(cluster, "get", "gold")
verdict(gold == "100", f"one order of 100 gold, sent again as soon as it was applied, gave {gold}: {answer}")
