#!/usr/bin/env python3
"""A dead keeper's shards move within 5 s, also where etcd's election timeout has been raised to 5 s.

Promise C17 ("about 3 s"). The control has etcd's default of 1 s. No page names this setting. On
7f6d071, src/upkeep/keeper.cpp:14 takes 2 s for "the least that etcd grants". The least is one and a
half election timeouts, and src/keeper/etcd_client.cpp:153 does not read the time that was granted.
"""

import os
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
if not CONTROL:
    os.environ.update(ETCD_ELECTION_TIMEOUT="5000", ETCD_HEARTBEAT_INTERVAL="500")
with ByHand() as cluster:

    def has_shards():
        return any(shard["keeper"].startswith("keeper-1") for shard in cluster.status()["shards"])

    until(has_shards, 10, "both keepers have shards")
    cluster.kill("keeper-1")
    start = time.monotonic()
    until(lambda: not has_shards(), 40, "its shards move")
    waited = time.monotonic() - start
verdict(waited < 5, f"a dead keeper's shards moved after {waited:.1f} s")
