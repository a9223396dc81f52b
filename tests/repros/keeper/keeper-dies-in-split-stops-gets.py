#!/usr/bin/env python3
"""With no keeper and every server healthy, a gateway's gets go on, also if the keeper crashed during a split.

Promises: P29, and P30 with P108 (a split pauses a shard "as a planned move does"). The only keeper gets
SIGKILL as it reports that a shard has split. In the control it gets it once the split is over.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict
from lib.membership import must, summary

isolate()
KEYS = [f"gold:{n}".encode() for n in range(200)]

with Cluster(memory="512MiB", shards=1, keepers=1) as cluster:
    store = Resp(cluster.gateway(unordered=True))
    assert set(store.all(("SET", key, key) for key in KEYS)) == {"OK"}
    keeper = cluster.any("keeper")
    if CONTROL:
        must(cluster, "split", 2, timeout_s=30)
    else:
        cluster.start("split", 2, no_wait=True)
        log, end = cluster.dir / "logs" / f"{keeper}.log", time.monotonic() + 30
        while "half of its keys went" not in log.read_text():
            if time.monotonic() > end:
                sys.exit("the shard did not split")
    cluster.signal(keeper)
    time.sleep(1)
    answers = store.all(("GET", key) for key in KEYS)
    failed = [answer for key, answer in zip(KEYS, answers) if answer != key]
    print(summary(cluster))
verdict(not failed, f"{len(failed)} of {len(KEYS)} gets failed with every server up: {failed[:1]}")
