#!/usr/bin/env python3
# Marks: open
"""A gateway whose subscribers read each message at once stays within --buffer-memory.

Eight subscribers hear 64 channels. Each channel gets a message of 1 MB and one of 4 MB, and no message is
sent before all have read the last. In the control the same messages all go to one channel.
"""

import time
from pathlib import Path

from lib.gateway import peak_mib
from lib.harness import CONTROL, Cluster, Resp, isolate_with_package, verdict

tessera = isolate_with_package()
LIMIT_MIB, CHANNELS = 512, [f"map:{number}" for number in range(64)]
with Cluster(memory="512MiB") as cluster, tessera.Client(cluster.dir / "cluster.toml") as publisher:
    port = cluster.gateway(threads=8, buffer_memory=f"{LIMIT_MIB}MiB")
    gateway, subscribers = cluster.children[-1], [Resp(port) for _ in range(8)]
    for each in subscribers:
        each.all(("SUBSCRIBE", channel) for channel in CHANNELS)
    for channel in CHANNELS:
        for size in (1_000_000, 4_000_000):
            publisher.publish(CHANNELS[0] if CONTROL else channel, b"m" * size)
            assert all(len(each.read()[2]) == size for each in subscribers)
    for each in subscribers:
        each.replies.close(), each.socket.close()
    time.sleep(12)
    peak, left = peak_mib(gateway), int(Path(f"/proc/{gateway.pid}/statm").read_text().split()[1]) >> 8
verdict(
    peak <= LIMIT_MIB + 1,
    f"the gateway took {peak} MiB of a limit of {LIMIT_MIB}, and held {left} MiB 12 s after its last"
    " client had gone",
)
