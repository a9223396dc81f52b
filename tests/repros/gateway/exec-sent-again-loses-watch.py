#!/usr/bin/env python3
# Marks: test
"""A transaction that gets TRYAGAIN and is sent again, as the manual says, still aborts if its watched key
has been written.

Promises G19 and G6 (docs/gateway.md: for TRYAGAIN, "Send it again"; "WATCH aborts EXEC if the key was
written").

Ann watches a sword and reads that it is unsold. Her MULTI, SET, EXEC meets a failover that is late,
because the keepers are held up for 3 s, and EXEC gets TRYAGAIN. Bob buys the sword. Ann sends her
MULTI, SET, EXEC again on the same connection, and buys it too. In the control there is no fault, and
Bob buys before Ann's first EXEC.

The cause is src/gateway/transaction.cpp:75, which drops the watch before the store is asked, and :66,
which does not put it back or spoil the next EXEC when the answer is "not applied". A WATCH that fails
does spoil it (:83). The manual says nothing of a watch that TRYAGAIN has ended.
"""

import os
import signal
import sys
import time

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

isolate()


def buy(store, name):
    return store.all([("MULTI",), ("SET", "sword", name), ("EXEC",)])[-1]


def try_again(reply):
    return isinstance(reply, Refused) and reply.startswith(("TRYAGAIN", "UNAVAILABLE"))


with Cluster(memory="256MiB", shards=1) as cluster:
    ann, bob = Resp(port := cluster.gateway(threads=1)), Resp(port)
    bob("SET", "sword", "unsold")
    assert ann.all([("WATCH", "sword"), ("GET", "sword")]) == ["OK", b"unsold"]
    if not CONTROL:
        home, keepers = cluster.node_at(cluster.home()), [
            pid for name, pid in cluster.pids.items() if name.startswith("keeper")
        ]
        pause(*keepers)
        cluster.signal(home), time.sleep(0.1)
        print("Ann:", first := buy(ann, "ann"))
        for pid in keepers:
            os.kill(pid, signal.SIGCONT)
        if not try_again(first):
            sys.exit("the first EXEC did not get TRYAGAIN")
    until(
        lambda: bob.all([("WATCH", "sword"), ("GET", "sword")]) == ["OK", b"unsold"],
        15,
        "Bob sees the sword unsold",
    )
    replies = {"Bob": buy(bob, "bob"), "Ann": buy(ann, "ann")}
buyers = [name for name, reply in replies.items() if reply == ["OK"]]
verdict(len(buyers) == 1, "the sword was sold to " + " and ".join(buyers))
