#!/usr/bin/env python3
"""A drain is either refused for lack of room, or ends.

2+1 in three racks of two servers, 40% full, with no fault. The server that is drained shares its rack with a
smaller one, which cannot take all its blocks. In the control the two are of one size.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, summary, tally
from lib.racked import Racked


class Uneven(Racked):
    def boot(self, node, members=None):
        self.memory = "192MiB" if node == "memd-5" and not CONTROL else "640MiB"
        super().boot(node, members)


isolate()
with Uneven(racks="aabbcc", code="2+1", shards=1) as cluster:
    assert set(census(cluster, "put", "k", 14_000, 32_000)) == {"="}
    time.sleep(4)
    print(summary(cluster, 3))
    code = cluster.tell("drain", cluster.addresses["memd-4"], timeout_s=60)
    print(summary(cluster, 16))
    print("further puts:", tally(census(cluster, "put", "more", 500, 32_000, 3000)))
verdict(code in (0, 2), f"the drain exits with {code}")
