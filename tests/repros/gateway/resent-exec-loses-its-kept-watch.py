#!/usr/bin/env python3
"""A transaction that is sent again after UNAVAILABLE, as the manual allows, is still guarded by its WATCH.

Items: L41 and P91. A client watches and reads a purse of 100, and its EXEC fails while the servers stall. It
logs the failure in a MULTI on another key, as redis-py's pipeline() would. Another client credits 50. The
first then sends its transaction again, which must abort. The control logs the failure with no MULTI.
"""

import os
import signal

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
PURCHASE = [("MULTI",), ("SET", "gold", 40), ("EXEC",)]
with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway()
    shop, bank = Resp(port), Resp(port)
    assert shop.all([("SET", "gold", 100), ("WATCH", "gold"), ("GET", "gold")])[2] == b"100"
    pause(*(pids := [pid for node, pid in cluster.pids.items() if node.startswith("memd")]))
    failed = shop.all(PURCHASE)[2]
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    until(lambda: isinstance(bank("GET", "gold"), bytes), 20, "the cluster serves")
    assert bank("GET", "gold") == b"100", failed
    shop.all([("INCR", "errors")] if CONTROL else [("MULTI",), ("INCR", "errors"), ("EXEC",)])
    assert bank("INCRBY", "gold", 50) == 150
    again, gold = shop.all(PURCHASE)[2], bank("GET", "gold")
verdict(
    gold == b"150",
    f"after {failed.split()[0]}, the second EXEC answered {again}, and the purse of 150 has {gold}",
)
