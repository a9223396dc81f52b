#!/usr/bin/env python3
# Marks: test
"""After a WATCH that failed, EXEC runs nothing, also if a later WATCH succeeded.

docs/gateway.md promises that. A client pipelines WATCH of 129 keys, a read-modify-write and EXEC, so it
sees the refusal only afterwards. On 7f6d071, src/gateway/transaction.cpp:101 clears the failure at the
next good WATCH. The control has no second WATCH.
"""

import sys

from lib.harness import CONTROL, Cluster, Refused, Resp, verdict

with Cluster(memory="256MiB") as cluster:
    port = cluster.gateway()
    buyer, rival = Resp(port), Resp(port)
    buyer("SET", "gold", 100), buyer("SET", "stock", 1)
    if not isinstance(buyer("WATCH", "gold", "stock", *range(127)), Refused):
        sys.exit("a WATCH of 129 keys was not refused")
    rival("SET", "stock", 0)
    if not CONTROL:
        buyer("WATCH", "gold")
    reply = buyer.all([["MULTI"], ["DECRBY", "gold", 60], ["EXEC"]])[-1]
    gold = buyer("GET", "gold")
verdict(
    gold == b"100", f"EXEC answered {reply!r} after a failed WATCH, and the gold is {gold.decode()} of 100"
)
