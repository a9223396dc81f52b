#!/usr/bin/env python3
"""While etcd is down, folding and puts go on, also if the outage began just after a failover.

Promise C19, and the runbook's TesseraEtcdUnreachable ("Gets, puts and folding go on"). A home is killed
and failed over. etcd goes down while the new standby's index is being copied, which takes the longer
the larger the shard is. In the control it goes down 5 s later.

On 7f6d071, the copy ends, but only a commit to etcd clears the view's retired copy
(src/upkeep/indexer.cpp:33), and nothing is folded while there is one (src/upkeep/chores.cpp:91 and
:99). The log fills, and puts fail until etcd is back.
"""

import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import must, summary

isolate()
KEYS, SIZE = 150_000, 1000
with ByHand(memory="4GiB", shards=1, log_size="32MiB", silence_ms=1000) as cluster:
    must(cluster, "wait", timeout_s=20)
    cluster.load("put", "old", 1000, SIZE)
    cluster.kill(cluster.node_at(cluster.home()))
    start = time.monotonic()
    while not any(
        "failover to epoch" in line and "lost the home" in line
        for keeper in cluster.keepers
        for line in open(cluster.dir / f"{keeper}.log")
    ):
        time.sleep(0.002) if time.monotonic() - start < 20 else sys.exit("no failover")
    time.sleep(5 if CONTROL else 0)
    cluster.kill("etcd-0")
    time.sleep(5)
    put = cluster.load("put", "k", KEYS, SIZE)
    time.sleep(10)
    unfolded = cluster.status()["log_bytes"]
    print(summary(cluster, 6))
    cluster.boot("etcd-0")
    until(lambda: cluster.status()["log_bytes"] == 0, 30, "the log is folded once etcd is back")
verdict(
    not put["failure"],
    (
        f"{put['stored']} of {KEYS} puts were stored during the outage, and {unfolded >> 20} MiB were"
        " unfolded 10 s after the last"
    ),
)
