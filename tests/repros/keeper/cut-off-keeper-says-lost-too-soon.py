#!/usr/bin/env python3
"""No get answers "lost" when one server has died and a keeper reaches all the others.

docs/promises.md section 4. As the home dies, the shard's keeper is cut off from the standby, and the other
keeper is out of descriptors for 0.4 s. In the control it has enough.
"""

import resource
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, verdict

isolate()
with ByHand(apart=True, shards=1) as cluster:
    store = Resp(cluster.gateway(timeout_ms=10_000))
    assert store("SET", "gold", 40) == "OK"
    time.sleep(3)
    shard = cluster.status()["shards"][0]
    owner = shard["keeper"].partition("#")[0]
    other = next(cluster.pids[keeper] for keeper in cluster.keepers if keeper != owner)
    limits = resource.prlimit(other, resource.RLIMIT_NOFILE)
    if not CONTROL:
        resource.prlimit(other, resource.RLIMIT_NOFILE, (3, limits[1]))
    cluster.cut([owner], [cluster.node_at(shard["standbys"][0])])
    cluster.kill(cluster.node_at(shard["home"]))
    time.sleep(0.4)
    resource.prlimit(other, resource.RLIMIT_NOFILE, limits)
    first, second = store("GET", "gold"), store("GET", "gold")
verdict(first == second == b"40", f"the first get gave {first!r}, and the next {second!r}")
