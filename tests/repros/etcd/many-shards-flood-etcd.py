#!/usr/bin/env python3
# Marks: quiet
"""With 256 shards on busy machines, a home that dies while etcd stalls for 2 s, as in an election, is failed
over within 10 s.

Each shard's call was once sent again every 250 ms, so a slow etcd got many times the work. Everything shares
three cores with three busy loops, and takes about 4 GB. The control has those too, and no stall.
"""

import ctypes
import http.client
import os
import signal
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, tally

SHARDS, KEYS = 256, 4000
PR_SET_THP_DISABLE = 41


def transactions() -> float:
    link = http.client.HTTPConnection(cluster.ips["etcd-0"], 2379)
    link.request("GET", "/metrics")
    return sum(
        float(line.split()[-1])
        for line in link.getresponse().read().decode().splitlines()
        if line.startswith("grpc_server_started_total") and '"Txn"' in line
    )


isolate()
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)  # So that the servers take little of their memory.
with ByHand(memory="31GiB", shards=SHARDS, log_size="32MiB") as cluster:
    must(cluster, "wait", timeout_s=60)
    if set(census(cluster, "put", "k", KEYS, 100)) != {"="}:
        sys.exit("the load failed")
    time.sleep(3)
    for _ in range(3):
        cluster.spawn("sh", "-c", "while :; do :; done")
    home, before = cluster.node_at(cluster.home()), transactions()
    if not CONTROL:
        cluster.signal("etcd-0", signal.SIGSTOP)
    start = time.monotonic()
    cluster.kill(home)
    if not CONTROL:
        time.sleep(max(0, 2 - (time.monotonic() - start)))
        cluster.signal("etcd-0", signal.SIGCONT)
    after = census(cluster, "put", "k", KEYS, 100, 40_000)
    seconds, sent = time.monotonic() - start, transactions() - before
    losses = (cluster.dir / "keeper-0.log").read_text().count("out of touch")
    print(f"{tally(after)}; a keeper lost etcd {losses} times")
verdict(
    seconds <= 10 and set(after) == {"="},
    f"puts ended {seconds:.1f} s after the home's death, and etcd got {sent:.0f} transactions",
)
