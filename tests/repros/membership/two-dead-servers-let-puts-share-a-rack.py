#!/usr/bin/env python3
"""Puts that a whole cluster acknowledges survive the loss of one rack, also beside two long-dead servers.

Promises B1 and C4. 2+1 in three racks of three. Two servers of rack c die, one at a time, and the
cluster is whole after each. Keys are put until it is full, with no further fault. Then rack a dies. In
the control the two dead servers are first removed, so that the same seven servers are up.
"""

import time
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, summary, tally
from lib.racked import Racked


isolate()
KEYS, SIZE = 2000, 20_000
with Racked(racks="aaabbbccc", code="2+1", shards=2) as cluster:
    dead = cluster.in_rack("c")[:2]
    for server in dead:
        cluster.kill(server)
        time.sleep(1.5)
        must(cluster, "wait", timeout_s=30)
    if CONTROL:
        must(cluster, "remove-server", *(cluster.addresses[server] for server in dead))
    print(summary(cluster, 4), flush=True)
    saved = {}
    for batch in range(40):
        saved[f"k{batch}-"] = letters = census(cluster, "put", f"k{batch}-", KEYS, SIZE, 5000)
        status = cluster.status()
        print(f"batch {batch}: {tally(letters)}; whole: {status['whole']}", flush=True)
        if set(letters) != {"="}:
            break
    time.sleep(4)
    print(summary(cluster, 6), flush=True)
    cluster.kill(*cluster.in_rack("a"))
    time.sleep(4)
    print(summary(cluster, 2), flush=True)
    read = "".join(
        got
        for prefix, letters in saved.items()
        for put, got in zip(letters, census(cluster, "get", prefix, KEYS, SIZE, 5000))
        if put == "="
    )
if set(read) == {"=", "u"} or set(read) == {"u"}:
    raise SystemExit(f"no answer: {tally(read)}")
verdict(set(read) == {"="}, f"of the acknowledged puts, after the loss of one rack: {tally(read)}")
