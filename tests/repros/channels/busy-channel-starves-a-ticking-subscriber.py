#!/usr/bin/env python3
# Marks: open
"""A game that listens all the time, and polls ten times a second, gets the messages of its quiet channel.

That channel has one short message a second. Another, which the game does not listen to, carries 20 MB a
second. In the control that one lies in another ring, as fifteen channels of sixteen do.
"""

import time

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
SECONDS = 20


def publish():
    for tick in range(200 * SECONDS):
        time.sleep(max(began + tick / 200 - time.monotonic(), 0))
        other.publish(busy, b"r" * 100_000)
        if tick % 200 == 0:
            other.publish("orders", "next")


with Cluster(memory="512MiB") as cluster:
    other, game = tessera.Client(cluster.dir / "cluster.toml"), tessera.PolledClient(
        cluster.dir / "cluster.toml"
    )
    orders = other.subscribe("orders")
    # Channels of one ring have equal positions.
    names = (f"replay:{number}" for number in range(999))
    busy = next(name for name in names if (other.subscribe(name).position == orders.position) != CONTROL)
    began, heard, end = time.monotonic(), 0, "none was lost"
    publisher = in_background(publish)
    game.listen(orders)
    while heard < SECONDS and end == "none was lost" and time.monotonic() < began + 80:
        time.sleep(0.1)
        while ended := game.poll():
            try:
                messages, orders = ended[0].result()
                heard += len(messages)
            except tessera.Error as error:
                if error.status == tessera.Status.LOST:
                    end = f"after {time.monotonic() - began:.0f} s a listen said: {error}"
                    break
            game.listen(orders)
    publisher.join()
verdict(heard == SECONDS, f"the game heard {heard} of {SECONDS} messages, and {end}")
