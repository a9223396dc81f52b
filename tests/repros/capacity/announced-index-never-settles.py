#!/usr/bin/env python3
# Marks: open
"""After `tune --keys` the indexes stay large unless records need the room (docs/configuration.md).

The cluster is 1% full, and one client overwrites 600 keys. The number is one that `tune` accepts. Each resize
pauses a shard. The control announces no keys.
"""

import contextlib
import os
import random
import re
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, verdict

SIZES = [900] * 30 + [20_000] * 3 + [300_000]


def play(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(0.005)
        with contextlib.suppress(tessera.Error):
            client.put(f"match:{random.randrange(600)}", os.urandom(random.choice(SIZES)))


def count_shrinks():
    log = "".join((cluster.dir / f"{keeper}.log").read_text() for keeper in cluster.keepers)
    return sum(int(to) < int(was) for was, to in re.findall(r"index resized from (\d+) to (\d+)", log))


tessera = isolate_with_package()
with ByHand(shards=4, memory="512MiB") as cluster:
    client = tessera.Client(cluster.dir / "cluster.toml")
    play(10)
    cluster.run("tune", keys=0 if CONTROL else 11_000_000).check_returncode()
    play(15)
    before = count_shrinks()
    play(30)
    shrinks = count_shrinks() - before
    data = next(
        line for line in cluster.run("status").stdout.decode().splitlines() if line.startswith("Data")
    )
verdict(shrinks < 3, f"from 15 to 45 s after `tune`, indexes shrank {shrinks} times; {data}")
