#!/usr/bin/env python3
# Marks: test
"""One shard becomes four under load, and a new group takes some of them. Keys of one place stay together."""

from lib.harness import Cluster, Resp, until, verdict
from lib.membership import must

KEYS = 20_000
PLACED = [f"match:{number}{{@7}}" for number in range(3_000)]

with Cluster(memory="512MiB", shards=1) as cluster:
    store = Resp(cluster.gateway())
    store.all([("SET", key, key) for key in PLACED])
    cluster.bench(keys=KEYS, clients=2, rate=1000, seconds=0.1)
    split = cluster.start("split", 4)
    failed = 0
    while split.poll() is None:
        result = cluster.bench(keys=KEYS, clients=2, rate=4000, zipf=0, seconds=2, no_load=True)
        failed += result["failed"] + result["unknown"]
    must(cluster, "add-server", *(cluster.extra_server(memory="512MiB")[1] for _ in range(6)), group=1)

    wrong = sum(value != key.encode() for key, value in zip(PLACED, store.all([("GET", k) for k in PLACED])))
    counted = store("DBSIZE")
    until(lambda: cluster.status()["keys"] == KEYS + len(PLACED), 30, "status counts every key")
    shards = cluster.status()["shards"]
    keys = [shard["keys"] for shard in shards]
    together = keys[3] - max(keys[:3]) > len(PLACED) * 0.8 and shards[3]["group"] == 1
verdict(
    split.returncode == 0 and failed == wrong == 0 and counted == KEYS + len(PLACED) and together,
    f"split exited {split.returncode}; {failed} failed, {wrong} wrong; a scan counts {counted} of {keys}",
)
