#!/usr/bin/env python3
"""A keeper that runs out of descriptors neither declares healthy servers dead nor leaves shards unattended
behind a healthy /health.

Promises C17, C18, O15, O30 and O42. The keepers have `ulimit -n 1024`, which is enough for half of 48
shards on 20 servers, and then one is killed. The control has a limit of 4,096. No page says what a
keeper needs: about shards times (servers of a group + 3). On 7f6d071, src/net/tcp.cpp:64 turns EMFILE
into a broken connection, and src/upkeep/tenure.cpp:309 takes a run of those for the server's death, and
commits that. The prober's older connections still work, so the keeper never finds itself cut off.
"""

import resource
import sys
import time
import urllib.request

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict


def health(cluster):
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{cluster.ips['keeper-0']}:7101/health", timeout=3)
            .status
        )
    except OSError:
        return "not 200"


isolate()
KEYS, SIZE, LIMIT = 2000, 50_000, 4096 if CONTROL else 1024
with ByHand(servers=20, shards=48, memory="6GiB", silence_ms=1000) as cluster:
    cluster.run("wait", timeout_s=20)
    for keeper in cluster.keepers:
        resource.prlimit(cluster.pids[keeper], resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
    if cluster.load("put", "item:", KEYS, SIZE)["stored"] != KEYS:
        sys.exit("the keys were not stored")
    until(lambda: cluster.status()["log_bytes"] == 0, 20, "the logs are folded")
    cluster.kill("keeper-1")
    time.sleep(15)
    status, healthy = cluster.status(), health(cluster)
    up = sum(server["reachable"] for server in status["servers"])
    unattended = sum(shard["keeper"].startswith("keeper-1") for shard in status["shards"])
    unreadable = sum(shard["lost_segments"] > 0 for shard in status["shards"])
    readable = KEYS - cluster.load("get", "item:", KEYS, SIZE)["not_right"]
    # Status names it as the way on. It does nothing if nothing is lost.
    cluster.run("accept-loss", yes=True, timeout_s=5)
    deleted = cluster.load("get", "item:", KEYS, SIZE)["absent"]
verdict(
    not unreadable and not deleted and (not unattended or healthy != 200),
    (
        f"with {up} of 20 servers up and {readable} of {KEYS} keys readable, status calls {unreadable} shards"
        f" unreadable, {unattended} have no keeper, /health is {healthy}, and accept-loss deletes"
        f" {deleted} keys"
    ),
)
