#!/usr/bin/env python3
"""A drain is either refused for lack of room, or leaves puts working while it runs.

docs/sizing.md (`drain` goes "by the same sums, and refuses a change that would not fit") and promise 4. Two
groups of four servers at 2+1 have three shards, the fullest at 70%, so no alert fires. There is no fault.
One server of the group with two shards is drained, as for a restart, which sends a shard to the other
group. The move is paced as a large one would be, unless --unpaced is given. The control drains a server of
the other group, which moves no shard.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict
from lib.membership import must, summary

isolate()
with Cluster(servers=8, groups=2, code="2+1", shards=3, memory="512MiB") as cluster:
    cluster.load("put", "a", 5000, 4000)
    time.sleep(3)
    room = 3 * min(shard["usable_bytes"] for shard in cluster.status()["shards"])
    assert not cluster.load("put", "b", int(0.7 * room / 4010) - 5000, 4000)["failure"]
    time.sleep(3)
    must(cluster, "tune", rebuild_mib_per_s=0 if "--unpaced" in sys.argv else 30)
    print(summary(cluster, 3))
    status = cluster.status()
    print("shards are at", *(f"{s['live_bytes'] / s['usable_bytes']:.0%}" for s in status["shards"]))
    group = (min if CONTROL else max)((0, 1), key=[shard["group"] for shard in status["shards"]].count)
    leaving = [server for server in status["servers"] if server["group"] == group][-1]["address"]
    store = Resp(cluster.gateway(unordered=True, threads=1))
    drain, began, refusals, asked = cluster.start("drain", leaving, timeout_s=120), time.monotonic(), [], 0
    while drain.poll() is None:
        replies = store.all(("SET", f"probe:{n}", n) for n in range(60))
        refusals += [(time.monotonic(), reply) for reply in replies if isinstance(reply, Refused)]
        asked += len(replies)
        time.sleep(0.1)
    print(f"drain exits {drain.returncode} after {time.monotonic() - began:.0f} s")
    time.sleep(4)
    print(summary(cluster, 3))
verdict(
    not refusals,
    f"{len(refusals)} of {asked} overwrites were refused"
    + (f", over {refusals[-1][0] - refusals[0][0]:.0f} s: {refusals[0][1]}" if refusals else ""),
)
