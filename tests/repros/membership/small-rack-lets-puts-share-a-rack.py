#!/usr/bin/env python3
"""Puts that a group of k+m racks acknowledges survive the loss of one rack, also if one has little memory.

Promises B1 and C4. 2+1 in racks a and b, with three servers each, and rack c, whose one server is smaller.
In the control it is as large as the others. Keys are put until the cluster is full, with no fault. Then
rack a dies.
"""

import time
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, summary, tally
from lib.racked import Racked


class Uneven(Racked):
    def boot(self, node, members=None):
        self.memory = "192MiB" if self.rack.get(node) == "c" and not CONTROL else "256MiB"
        super().boot(node, members)


isolate()
KEYS, SIZE = 2000, 20_000
with Uneven(racks="aaabbbc", code="2+1", shards=2) as cluster:
    saved = {}
    for batch in range(40):
        saved[f"k{batch}-"] = letters = census(cluster, "put", f"k{batch}-", KEYS, SIZE, 5000)
        print(f"batch {batch}: {tally(letters)}; whole: {cluster.status()['whole']}", flush=True)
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
if set(read) <= {"=", "u"} and "u" in read:
    raise SystemExit(f"no answer: {tally(read)}")
verdict(set(read) == {"="}, f"of the acknowledged puts, after the loss of one rack: {tally(read)}")
