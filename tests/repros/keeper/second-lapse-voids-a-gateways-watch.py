#!/usr/bin/env python3
"""A shard fails over if a gateway has had its other copy in view throughout, however often keepers restart.

The only keeper and the home crash together while a gateway runs. The keeper starts, crashes again as soon as
it has stamped the servers, and starts for good 4 s later. The key must then be readable within 10 s. In the
control the keeper starts only once.
"""

import re
import sys
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict
from lib.membership import start_again, summary

isolate()
for _ in range(5):
    with Cluster(memory="256MiB", shards=1, keepers=1) as cluster:
        assert Resp(cluster.gateway())("SET", "player:7", "sword") == "OK"
        home = cluster.node_at(cluster.home())
        keeper = cluster.signal(cluster.any("keeper"))
        cluster.signal(home)
        time.sleep(5)
        if not CONTROL:
            start_again(cluster, keeper)
            log = next(cluster.dir.rglob(f"{keeper}.log"))
            until(lambda: re.search("needs the log|failover", log.read_text()), 10, "the lapse ends")
            cluster.signal(keeper)
            if "failover" in log.read_text():
                continue  # The crash came too late.
        time.sleep(4)
        start_again(cluster, keeper)
        time.sleep(3)
        get, health = cluster.run("get", "player:7"), summary(cluster, 1)
    verdict(get.stdout == b"sword", f"a get gave {get.stdout + get.stderr}; {health}")
sys.exit("the keeper always failed over before its second crash")
