#!/usr/bin/env python3
"""A drain never lowers protection, also if it is asked for while another rack's server restarts.

Promises C4 and O19. 2+1 in racks a, with three servers, and b and c, with one each. The server of c is
down while b's is drained. In the control it is up. It then starts again, and rack a dies.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, summary, tally
from lib.racked import Racked

isolate()
KEYS, SIZE = 2000, 10_000
with Racked(racks="aaabc", code="2+1", shards=2) as cluster:
    assert set(census(cluster, "put", "k", KEYS, SIZE)) == {"="}
    time.sleep(3)
    (drained,), (restarted,) = cluster.in_rack("b"), cluster.in_rack("c")
    if not CONTROL:
        cluster.kill(restarted)
        time.sleep(2)
    code = cluster.tell("drain", cluster.addresses[drained], timeout_s=15)
    if not CONTROL:
        cluster.boot(restarted)
    cluster.tell("wait", timeout_s=15)
    print(summary(cluster, 3), flush=True)
    cluster.kill(*cluster.in_rack("a"))
    time.sleep(4)
    read = census(cluster, "get", "k", KEYS, SIZE, 5000)
verdict(set(read) == {"="}, f"drain exits {code}; after the loss of one rack: {tally(read)}")
