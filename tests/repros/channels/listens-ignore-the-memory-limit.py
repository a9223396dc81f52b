#!/usr/bin/env python3
# Marks: open
"""The messages that a client with `io_thread` holds for its listens stay near max_in_flight_mib.

With a limit of 16 MiB it listens to 200 channels, and is not polled while each gets a message of 2 MB. The
control watches 200 keys, which get such values.
"""

import time
from pathlib import Path

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
NAMES = [f"map:{number}" for number in range(200)]


def resident_mib():
    return int(Path("/proc/self/statm").read_text().split()[1]) >> 8


with Cluster(memory="512MiB") as cluster:
    config = cluster.dir / "cluster.toml"
    game, other = tessera.PolledClient(config, io_thread=True, max_in_flight_mib=16), tessera.Client(config)
    starts = [game.watch(name) if CONTROL else game.subscribe(name) for name in NAMES]
    while not all(each.done() for each in starts):
        game.poll(0.1)
    for name, start in zip(NAMES, starts):
        game.watch(name, start.result().version, timeout=80) if CONTROL else game.listen(
            start.result(), timeout=80
        )
    before = resident_mib()
    for name in NAMES:
        (other.put if CONTROL else other.publish)(name, b"m" * 2_000_000), time.sleep(0.02)
    time.sleep(1)
    grown = resident_mib() - before
verdict(grown < 128, f"the process grew by {grown} MiB under a limit of 16")
