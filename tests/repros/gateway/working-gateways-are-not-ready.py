#!/usr/bin/env python3
# Marks: open
"""A gateway's /health is 200 while it confirms purchases, since the Kubernetes manifest makes that its
readiness check.

After a power cut with `--other-keys backup`, the archived keys serve while the backup is being fetched. In
the control the other keys are simply absent.
"""

import time
import urllib.error
import urllib.request

from lib.archived import Archived
from lib.harness import CONTROL, Resp, isolate, until, verdict


def health(port):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{port}/health").status
    except urllib.error.HTTPError as error:
        return error.code


def buys(port, order):
    paid, on_disk = Resp(port).all([("ONCE", order, "INCRBY", "inventory:ann", 1), ("WAITAOF", 1, 0, 2000)])
    return (isinstance(paid, int) or paid == "REPEATED") and on_disk == [1, 1]


isolate()
with Archived(shards=2) as cluster:
    cluster.other_keys = "absent" if CONTROL else "backup"
    cluster.archive("inventory:")
    gateways = {cluster.gateway(metrics=f"127.0.0.1:{port}"): port for port in (7102, 7103)}
    until(lambda: all(buys(port, "first") for port in gateways), 20, "a purchase is confirmed")
    cluster.cut_power()
    cluster.await_cold_start()
    until(lambda: all(buys(port, "second") for port in gateways), 30, "the shop works again")
    time.sleep(3)
    seen = []
    for order in range(10):
        seen += [(buys(port, f"{port}-{order}"), health(metrics)) for port, metrics in gateways.items()]
        time.sleep(0.5)
unready = seen.count((True, 503))
verdict(
    not unready,
    f"{sum(ok for ok, _ in seen)} of 20 purchases were confirmed, {unready} by a gateway that said 503",
)
