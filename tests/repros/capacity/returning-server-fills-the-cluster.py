#!/usr/bin/env python3
"""A cluster that takes puts with a whole rack down still takes them once one of that rack's servers is
back.

C4, C14 and C45 ("with more out puts go on while the others have room"). Twenty servers stand in five
racks at 4+1, and hold half of `usable_bytes`. One rack loses power, and its data is rebuilt. Then one
of its four servers starts again; in the control none does. On a3dc86a data_columns_that_fit
(src/keeper/space/room.cpp:67) allows each of five racks one column of a segment, so that one server
bounds the whole group.
"""

import sys
import time
from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import census, start_again, summary, tally


isolate()
SIZE = 16_000
with Cluster(servers=20, racks=5, memory="192MiB", shards=2, fold_age_ms=200) as cluster:
    census(cluster, "put", "k", 1000, SIZE)
    time.sleep(2)
    keys = int(0.5 * until(lambda: cluster.status()["usable_bytes"], 5, "status knows the capacity") / SIZE)
    if set(census(cluster, "put", "k", keys, SIZE)) != {"="}:
        sys.exit("the keys were not stored")
    time.sleep(2)
    print(summary(cluster, 3))
    rack = [cluster.node_at(s["address"]) for s in cluster.status()["servers"] if s["rack"] == "rack-4"]
    for node in rack:
        cluster.signal(node)
    time.sleep(8)
    print(summary(cluster, 3))
    if set(census(cluster, "put", "k", 1000, SIZE)) != {"="}:
        sys.exit("puts fail while the rack is down")
    if not CONTROL:
        start_again(cluster, rack[0])
    time.sleep(15)
    print(summary(cluster, 3))
    letters = census(cluster, "put", "k", 1000, SIZE)
verdict(set(letters) == {"="}, f"puts over existing keys: {tally(letters)}".replace("unavailable", "refused"))
