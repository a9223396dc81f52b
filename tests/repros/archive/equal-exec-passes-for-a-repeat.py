#!/usr/bin/env python3
"""WAITAOF confirms no lost write, although several callers share the connection (docs/gateway.md).

Two callers take turns on a connection, and each pays 100 gems with WATCH, GET and EXEC. A power cut undoes
the first payment, and a third caller's WAITAOF gets the error. The second payment reads the value that the
first one read, so it has the same bytes. In the control it is of another sum.
"""

import sys

from lib.archived import ARCHIVERS, Archived
from lib.gateway import pause
from lib.harness import CONTROL, Refused, Resp, isolate, until, verdict

isolate()


def pay(store, amount=100):
    store("WATCH", "gems")
    gems = int(store("GET", "gems"))
    return store.all([("MULTI",), ("SET", "gems", gems + amount), ("EXEC",)])[-1] == ["OK"]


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
    pay(store, 50 if CONTROL else 100)  # It may be refused.
    confirmed = is_confirmed(store) + is_confirmed(store)
    gems = int(store("GET", "gems"))
verdict(confirmed == 0, f"{confirmed} of 2 payments were confirmed, and there are {gems} gems")
