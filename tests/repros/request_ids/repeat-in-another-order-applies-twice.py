#!/usr/bin/env python3
"""A transaction that is repeated with its request id applies once, in whatever order it names its keys.

Items: L23 and P52. There is no fault. A trade is sent, and then sent again with its two steps swapped, as by
a second process that walks a set or a hash table. A refusal of the repeat would be right too. The control
keeps the order.
"""

from lib.harness import CONTROL, Cluster, Resp, isolate_with_package, verdict

tessera = isolate_with_package()
with Cluster(memory="256MiB") as cluster, tessera.Client(cluster.dir / "cluster.toml") as client:
    store = Resp(cluster.gateway())
    for order in 1, 1 if CONTROL else -1:
        steps = [tessera.Step.increment("gold:ann", -60), tessera.Step.increment("gold:bo", 60)]
        try:
            client.commit(steps[::order], request_id="trade-1")
        except tessera.Error:
            pass
        store.all(
            [
                ("MULTI",),
                *[("DECRBY", "gems:ann", 60), ("INCRBY", "gems:bo", 60)][::order],
                ("ONCE", "trade-2", "EXEC"),
            ]
        )
    got = store("MGET", "gold:bo", "gems:bo")
verdict(
    got == [b"60", b"60"],
    f"after a trade of 60 and its repeat, Bo has {got[0]} by the library and {got[1]} by the gateway",
)
