#!/usr/bin/env python3
"""A transaction that is sent again after UNAVAILABLE is still guarded, whatever MULTI has come in between.

Items: P91. A client watches and reads a purse of 100, and its EXEC fails while the servers stall. It reports
the failure in a MULTI that only publishes, or that pushes to the log which the purchase also has. Neither
touches the purse, but each uses the kept watch up. Another client credits 50, and the purchase is sent again,
which must abort. In the control the report goes to a key of its own.
"""

import os
import signal

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
REPORTS = {"ann": ("PUBLISH", "alerts", "failed"), "bo": ("RPUSH", "log:bo", "failed")}


def purchase(name):
    return [("MULTI",), ("SET", f"gold:{name}", 40), ("RPUSH", f"log:{name}", "bought"), ("EXEC",)]


with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway()
    shops, bank, purses = {name: Resp(port) for name in REPORTS}, Resp(port), {}
    for name, shop in shops.items():
        key = f"gold:{name}"
        assert shop.all([("SET", key, 100), ("WATCH", key), ("GET", key)])[2] == b"100"
    pause(*(pids := [pid for node, pid in cluster.pids.items() if node.startswith("memd")]))
    failed = [shop.all(purchase(name))[-1] for name, shop in shops.items()]
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    assert all(each.startswith("UNAVAILABLE") for each in failed), failed
    until(lambda: bank("SET", "probe", 1) == "OK", 20, "the cluster serves")
    for name, shop in shops.items():
        report = ("RPUSH", "errors", "failed") if CONTROL else REPORTS[name]
        assert isinstance(shop.all([("MULTI",), report, ("EXEC",)])[-1], list)
        assert bank("INCRBY", f"gold:{name}", 50) == 150
        shop.all(purchase(name))
        purses[f"{name} after {report[0]}"] = int(bank("GET", f"gold:{name}"))
verdict(set(purses.values()) == {150}, f"the purses of 150 have {purses}")
