#!/usr/bin/env python3
"""A cluster that release 0.3.1 has filled beyond the present capacity loses nothing to the upgrade.

It must also get over the crash of a home, and take puts again after deletes. In the control it is half full.
"""

import time

from lib import harness
from lib.byhand import ByHand
from lib.earlier import programs_of
from lib.harness import CONTROL, Resp, isolate, until, verdict
from lib.membership import must
from lib.upgrade import leave_format_3

isolate()
SIZE = 4000
old, new = programs_of("2aa71e1", "TESSERA_THIRD_RELEASE_BIN"), harness.BIN
last = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN")
harness.BIN = old
with ByHand(servers=4, memory="256MiB", code="2+1", shards=4) as cluster:
    stored = cluster.load("put", "k", 10_000 if CONTROL else 10**6, SIZE)["stored"]
    time.sleep(4)
    leave_format_3(cluster, last, new)
    status = cluster.status()
    assert CONTROL or status["live_bytes"] > 1.2 * status["usable_bytes"], "it is not overfull"

    home = cluster.node_at(cluster.home())
    cluster.kill(home)
    unread = cluster.load("get", "k", stored, SIZE)["not_right"]
    cluster.boot(home), time.sleep(1)
    must(cluster, "wait", timeout_s=60)
    store = Resp(cluster.gateway(unordered=True, threads=1))
    # How far the old release overshot its own room differs from run to run.
    kept = min(stored // 2, status["usable_bytes"] * 92 // 100 // SIZE)
    assert kept >= min(stored // 2, 12_000) > 0, f"only {kept} of {stored} keys would be kept"
    deleted = store.all(("DEL", f"k{n}") for n in range(kept, stored)).count(1)
    until(lambda: set(store.all(("SET", f"new{n}", n) for n in range(50))) == {"OK"}, 30, "puts are taken")
    unread += cluster.load("get", "k", kept, SIZE)["not_right"]
verdict(
    not unread and deleted == stored - kept,
    f"with {status['live_bytes'] >> 20} of {status['usable_bytes'] >> 20} MiB, {unread} gets were wrong,"
    f" and {deleted} of {stored - kept} deletes found their keys",
)
