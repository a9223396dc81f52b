#!/usr/bin/env python3
"""WAITAOF confirms no lost write, although several callers share the connection (docs/gateway.md).

Two callers take turns on a connection, and each redeems one coupon with GETEX. A power cut undoes the first
claim, and a third caller's WAITAOF gets the error. The second caller's GETEX passes for the repeat of the
first, although its past expiry makes it a GETDEL.
So both have the coupon, and both are confirmed. In the control the second has another coupon.
"""

import sys

from lib.archived import ARCHIVERS, Archived
from lib.gateway import pause
from lib.harness import CONTROL, Refused, Resp, isolate, until, verdict

isolate()


def is_confirmed(store):
    answer = store("WAITAOF", 1, 0, 0)
    return not isinstance(answer, Refused) and answer[0] == 1


with Archived(shards=1) as cluster:
    cluster.archive("coupon")
    for key in ("coupon:1", "coupon:2"):
        cluster.must("put", key, "sword", "--sync")
    store = Resp(cluster.gateway())
    pause(*(cluster.processes[node].pid for node in ARCHIVERS))
    if store("GETEX", "coupon:1", "PXAT", 1) != b"sword":
        sys.exit("the first claim failed")
    cluster.cut_power()
    cluster.await_cold_start()
    until(lambda: store("GET", "coupon:1") == b"sword", 30, "the claim is undone")
    until(lambda: cluster.run("put", "coupon:3", "x", "--sync").returncode == 0, 30, "syncs succeed")
    if is_confirmed(store):
        verdict(False, "the lost claim was confirmed")
    second = store("GETEX", "coupon:2" if CONTROL else "coupon:1", "PXAT", 1)  # It may be refused.
    confirmed = is_confirmed(store) + is_confirmed(store)
verdict(confirmed == 0, f"{confirmed} of 2 claims were confirmed, and the second got {second}")
