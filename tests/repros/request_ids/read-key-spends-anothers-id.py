#!/usr/bin/env python3
"""An order's id can serve one write on each key, also if the second only reads the key of the first.

Items: P52, P53 and P99. There is no fault. The manual says that each key has its own ids, and that the first
key which may be written holds that of a ONCE. A shop takes the gold under the order's id. It then gives the
sword under that id, in a MULTI that also reads the purse. That gets SPENT, of which the manual says that the
order is done, and must not be sent under a new id. The control does not read the purse.
"""

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB") as cluster:
    shop = Resp(cluster.gateway())
    assert shop.all([("SET", "gold", 100), ("ONCE", "order-81", "DECRBY", "gold", 60)]) == ["OK", 40]
    delivery = [("MULTI",), ("SADD", "bag", "sword"), ("GET", "name" if CONTROL else "gold")]
    reply, bag = shop.all([*delivery, ("ONCE", "order-81", "EXEC")])[-1], shop("SMEMBERS", "bag")
verdict(bag == [b"sword"], f"the gold was taken, the delivery answered {reply}, and the bag has {bag}")
