#!/usr/bin/env python3
"""A gateway's subscriber that reads again after a short pause gets its messages, or is disconnected.

Two connections subscribe to one pattern on a gateway of 132 MiB. One reads nothing for the few seconds in
which 16 channels get 5 MB each. It then reads for 40 s, while a short message comes each second. The control
has 1 GiB.
"""

import contextlib
import time

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Resp, isolate_with_package, verdict


def hear(subscriber, heard):
    subscriber.socket.settimeout(None)
    with contextlib.suppress(OSError):
        while True:
            heard.append(subscriber.read()[0])


tessera = isolate_with_package()
with Cluster(memory="512MiB") as cluster:
    port = cluster.gateway(threads=1, buffer_memory="1GiB" if CONTROL else "132MiB")
    publishers = [tessera.Client(cluster.dir / "cluster.toml") for _ in range(4)]
    # Channels of one ring have equal positions, so this has one for each ring.
    names = list({publishers[0].subscribe(f"map:{n}").position: f"map:{n}" for n in range(200)}.values())
    quick, slow, heard = Resp(port), Resp(port), []
    quick("PSUBSCRIBE", "map:*"), slow("PSUBSCRIBE", "map:*"), in_background(hear, quick, [])
    maps = [(names[0], 3_000_000)] * 3 + [(name, size) for name in names for size in (1_000_000, 4_000_000)]
    for number, (name, size) in enumerate(maps):
        publishers[number // 2 % 4].publish(name, b"m" * size), time.sleep(0.1)
    reader = in_background(hear, slow, heard)
    for _ in range(40):
        publishers[0].publish(names[0], "next"), time.sleep(1)
    count, sent, is_connected = len(heard), len(maps) + 40, reader.is_alive()
verdict(
    count == sent or not is_connected,
    f"40 s after it had begun to read again, it had {count} of {sent} messages; it is connected:"
    f" {is_connected}",
)
