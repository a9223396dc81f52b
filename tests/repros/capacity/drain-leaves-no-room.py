#!/usr/bin/env python3
"""A drain of one server of eight, in a cluster that is under 1% full, either is refused or leaves puts
working.

Promises O19, O23 (drain each server before its restart) and O16. Two groups of four servers of 256 MiB
at 2+1, with the default eight shards. The control drains nothing.

On 7f6d071, the drain deals the shards out again, three and five (src/format/spec.cpp:100), so the other
group is overloaded too. Each shard's share is then no larger than its fixed reserve
(src/upkeep/extents.cpp:262, :270), usable_bytes is 0, and 0 bytes count as full
(src/upkeep/chores.cpp:216). `create` checks that the servers are large enough
(src/upkeep/admin.cpp:90), and no later edit does (:139).
"""

import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census, summary

isolate()
with Cluster(servers=8, groups=2, memory="256MiB", code="2+1") as cluster:
    cluster.load("put", "k", 2000, 500)
    time.sleep(2)
    print(summary(cluster, 3))
    if not CONTROL:
        drained = cluster.run("drain", cluster.status()["servers"][0]["address"], timeout_s=40)
        print(f"drain exits {drained.returncode}:", drained.stdout.decode().strip())
    time.sleep(10)
    print(summary(cluster, 4))
    puts = census(cluster, "put", "new", 200, 100)
verdict(
    set(puts) == {"="},
    f"{200 - puts.count('=')} of 200 small puts were refused, with 1 MiB stored on 2 GiB of servers",
)
