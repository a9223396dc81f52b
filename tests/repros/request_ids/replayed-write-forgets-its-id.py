#!/usr/bin/env python3
# Marks: long
"""A request id is remembered for ten minutes after a late failover has applied its write.

A purchase with a timeout of an hour is logged as its home dies, and the keepers are paused for 15 minutes.
Their failover then applies it, and another client sends it again at once. In the control they are paused for
20 s. This takes 16 minutes.
"""

from lib.harness import isolate, verdict
from lib.late_order import LateOrder
from lib.membership import must

isolate()
with LateOrder() as cluster:
    first = cluster.hold_up_order()
    cluster.resume_keepers()
    answers = [first.stdout.read(), cluster.game().communicate("")[0]]
    gold = must(cluster, "get", "gold")
verdict(gold == "100", f"one order of 100 gold, sent again as soon as it was applied, gave {gold}: {answers}")
