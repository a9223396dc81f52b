#!/usr/bin/env python3
"""No planned move lowers protection: `drain --undo` is refused, as a drain or a new group would be, if it
sends shards to a group that survives the loss of fewer racks.

docs/operations.md, Remove servers ("Each of the two groups can still lose m servers meanwhile", "A new
group is refused on the same grounds"). Two groups at 4+1 stand in five racks. The second is drained as a
whole, and its one server in rack e dies and is removed. The cluster is whole. `drain --undo` of the others
succeeds, half the data moves to four racks, and the loss of one rack loses keys. Status does say `can_lose`
0 by then. In the control the server that dies has a neighbour in its rack.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, summary, tally
from lib.racked import Racked

isolate()
KEYS, SIZE = 30_000, 4000
with Racked(racks="abcdeeaabcde", groups="000000111111", shards=2) as cluster:
    assert set(census(cluster, "put", "k", KEYS, SIZE)) == {"="}
    second = cluster.servers[6:]
    must(cluster, "drain", *map(cluster.addresses.get, second), timeout_s=60)
    cluster.kill(dead := second.pop(0 if CONTROL else -1))
    must(cluster, "remove-server", cluster.addresses[dead])
    must(cluster, "wait", timeout_s=30)
    print(summary(cluster))
    cluster.tell("drain", "--undo", *map(cluster.addresses.get, second))
    cluster.tell("wait", timeout_s=15)
    print(summary(cluster))
    cluster.kill(*(node for node in cluster.in_rack("a") if node != dead))
    time.sleep(3)
    letters = census(cluster, "get", "k", KEYS, SIZE, 2000)
verdict(set(letters) == {"="}, f"after the loss of rack a: {tally(letters)}")
