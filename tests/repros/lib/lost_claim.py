"""Two callers share a gateway's connection, and a power cut undoes the first one's claim of a coupon."""

import sys

from lib.archived import ARCHIVERS, Archived
from lib.gateway import pause
from lib.harness import Refused, Resp, until


def is_confirmed(store):
    answer = store("WAITAOF", 1, 0, 0)
    return not isinstance(answer, Refused) and answer[0] == 1


def claim_after_a_lost_claim(command, winners_reply, same_coupon):
    """Returns the second claim's reply, and how many of the two claims WAITAOF then confirms."""
    with Archived(shards=1) as cluster:
        cluster.archive("coupon")
        for key in ("coupon:1", "coupon:2"):
            cluster.must("put", key, "sword", "--sync")
        store = Resp(cluster.gateway())
        pause(*(cluster.processes[node].pid for node in ARCHIVERS))
        if store(command, "coupon:1") != winners_reply:
            sys.exit("the first claim failed")
        cluster.cut_power()
        cluster.await_cold_start()
        until(lambda: store("GET", "coupon:1") == b"sword", 30, "the claim is undone")
        until(lambda: cluster.run("put", "coupon:3", "x", "--sync").returncode == 0, 30, "syncs succeed")
        if is_confirmed(store):
            sys.exit("a third caller's WAITAOF missed the loss")
        second = store(command, "coupon:1" if same_coupon else "coupon:2")
        return second, is_confirmed(store) + is_confirmed(store)
