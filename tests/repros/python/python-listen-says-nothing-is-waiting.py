#!/usr/bin/env python3
"""Python's `listen(wait=False)` returns a message that was published before it, or shows that it has stopped
short.

Other channels get 10 MB, and then the subscriber's gets one message. In the control the others get 1 MB.
"""

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
with Cluster(memory="256MiB") as cluster, tessera.Client(cluster.dir / "cluster.toml") as game:
    orders = game.subscribe("orders")
    # One channel in sixteen shares its storage, which shows in an equal position.
    other = next(name for n in range(999) if game.subscribe(name := f"chat:{n}").position == orders.position)
    for _ in range(100 if CONTROL else 1000):
        game.publish(other, "x" * 10_000)
    game.publish("orders", "shut down")
    counts = []
    while not any(counts):
        answer = game.listen(orders, wait=False)
        counts.append(len(answer[0]))
        orders = answer[1]
verdict(
    counts == [1] or len(answer) > 2,
    f"after the publish had been answered, the listens gave {counts} messages",
)
