#!/usr/bin/env python3
# Marks: test
"""After a loss, WAITAOF's error says to repeat the writes, and ends once they have been (docs/gateway.md).

One caller has a connection to itself. It pays 100 gems with WATCH, GET and EXEC, and repeats that until a
WAITAOF succeeds. A power cut undoes the first payment, and another client adds 5 gems before the repeat. The
payment must be confirmed or refused, and not be applied again and again. In the control nobody adds any.
"""

import sys

from lib.archived import ARCHIVERS, Archived
from lib.gateway import pause
from lib.harness import CONTROL, Refused, Resp, isolate, until, verdict

isolate()
TRIES = 20


def pay(store):
    store("WATCH", "gems")
    gems = int(store("GET", "gems"))
    return store.all([("MULTI",), ("SET", "gems", gems + 100), ("EXEC",)])[-1] == ["OK"]


def is_confirmed(store):
    answer = store("WAITAOF", 1, 0, 0)
    return not isinstance(answer, Refused) and answer[0] == 1


with Archived(shards=1) as cluster:
    cluster.archive("gems")
    cluster.must("put", "gems", 0, "--sync")
    port = cluster.gateway()
    store = Resp(port)
    pause(*(cluster.processes[node].pid for node in ARCHIVERS))
    if not pay(store):
        sys.exit("the first payment failed")
    cluster.cut_power()
    cluster.await_cold_start()
    until(lambda: store("GET", "gems") == b"0", 30, "the payment is undone")
    until(lambda: cluster.run("put", "gems:other", "x", "--sync").returncode == 0, 30, "syncs succeed")
    if is_confirmed(store):
        verdict(False, "the lost payment was confirmed")
    if not CONTROL:
        Resp(port)("INCRBY", "gems", 5)
    applied = 0
    while applied < TRIES and pay(store):
        applied += 1
        if is_confirmed(store):
            break
    gems = int(store("GET", "gems"))
verdict(applied <= 1, f"one payment of 100 was applied {applied} times, and there are {gems} gems")
