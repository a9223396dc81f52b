#!/usr/bin/env python3
"""After accept-loss, new keys can be stored, unless that loss's own restore finds a shard full.

Here a restore has stopped as full at some earlier time. The control leaves that out.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, Connections, isolate, until, verdict
from lib.membership import census, lose_two_holders_of_blocks, must, tally

isolate()
KEYS, SIZE, BIG, BIG_SIZE = 60_000, 300, 1500, 200_000
Cluster.has_backup = True
with Cluster(memory="256MiB", shards=4, fold_age_ms=200) as cluster:
    store = Connections(cluster.gateway(), 4)

    def erase(prefix):
        store.all(("DEL", f"{prefix}{n}") for n in range(BIG))
        time.sleep(4)

    # Two sets of replays, which do not fit together. The operator finds that out, and deletes both.
    census(cluster, "put", "old", BIG, BIG_SIZE)
    must(cluster, "backup", cluster.dir / "replays", threads=2)
    erase("old")
    census(cluster, "put", "new", BIG, BIG_SIZE)
    if not CONTROL and cluster.run("restore", cluster.dir / "replays", keep_existing=True).returncode == 0:
        sys.exit("the replays fit")
    erase("old"), erase("new")

    until(lambda: set(census(cluster, "put", "k", KEYS, SIZE)) == {"="}, 30, "the keys are stored")
    until(lambda: cluster.status()["log_bytes"] == 0, 20, "the log is folded")
    status = cluster.status()
    lose_two_holders_of_blocks(cluster)
    must(cluster, "accept-loss", yes=True, timeout_s=120)
    time.sleep(5)
    puts = census(cluster, "put", "player", 1000, SIZE, 1500)
verdict(
    puts.count("=") >= 990,
    f"{status['live_bytes'] / status['usable_bytes']:.0%} full; new keys after accept-loss: {tally(puts)}",
)
