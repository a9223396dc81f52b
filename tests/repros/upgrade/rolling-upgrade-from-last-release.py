#!/usr/bin/env python3
"""A loaded cluster of release 0.3.0 takes the manual's rolling upgrade under writes, and loses nothing.

Gateways of both releases add to one counter throughout. A home is killed while a keeper of each release runs,
unless `--control` is given. The first run builds commit 8679f8a into build/earlier-8679f8a, which takes
minutes. TESSERA_LAST_RELEASE_BIN names the programs of one that is built already.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from lib import harness
from lib.byhand import ByHand
from lib.earlier import programs_of
from lib.harness import CONTROL, Resp, isolate, verdict
from lib.membership import must
from lib.upgrade import KEYS, count_differences, install, load, restart, with_gateway

isolate()
old, new, ended = programs_of("8679f8a", "TESSERA_LAST_RELEASE_BIN"), harness.BIN, threading.Event()


def count_up(store):
    replies = []
    while not ended.wait(0.005):
        replies.append(store("INCR", "gold"))
    return replies


def upgrade(cluster):
    restart(cluster, cluster.keepers[0])
    time.sleep(3)
    if not CONTROL:
        home = cluster.node_at(cluster.home())
        install(cluster, old), restart(cluster, home), install(cluster, new)
    must(cluster, "wait", timeout_s=60)
    restart(cluster, cluster.keepers[1])
    for node in cluster.servers:
        must(cluster, "ok-to-stop", cluster.addresses[node], wait=True, timeout_s=60)
        restart(cluster, node)
    must(cluster, "wait", timeout_s=60)


harness.BIN = old
with ByHand(servers=7, memory="512MiB", code="4+2", shards=4) as cluster, ThreadPoolExecutor() as pool:
    expected, stores = with_gateway(cluster, load), []
    for release in old, new:
        install(cluster, release)
        stores.append(Resp(cluster.gateway(threads=1, timeout_ms=10_000)))
    counting = [pool.submit(count_up, store) for store in stores]
    try:
        upgrade(cluster)
    finally:
        ended.set()
    replies = [reply for each in counting for reply in each.result()]
    gold = int(stores[1]("GETDEL", "gold"))
    differences = with_gateway(cluster, count_differences, expected)
counts = [reply for reply in replies if isinstance(reply, int)]
errors = Counter(reply.split()[0] for reply in replies if isinstance(reply, str))
verdict(
    not differences
    and len(set(counts)) == len(counts)
    and len(counts) <= gold <= len(counts) + errors["UNKNOWN"]
    and errors.keys() <= {"UNKNOWN", "TRYAGAIN"},
    f"{differences} of {KEYS} keys differ; {len(counts)} additions gave {gold}, with errors {dict(errors)}",
)
