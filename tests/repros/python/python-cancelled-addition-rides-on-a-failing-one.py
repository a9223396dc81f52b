#!/usr/bin/env python3
# Marks: open
"""A cancelled addition is counted once a later one of its client has succeeded, also if another fails.

The home hangs, and `asyncio.wait_for` cancels an addition, which later fails with nobody to hear of it. Two
tasks then add to the counter. The first takes the amount along, and fails at its short timeout. The second
succeeds after the failover, without it. In the control the second begins after the first has failed.
"""

import asyncio
import contextlib
import os
import signal

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()


async def play(cluster):
    async with tessera.AsyncClient(cluster.env["TESSERA_CONFIG"]) as game:
        await game.add_to_counter("kills", 100)
        pause(home := cluster.pids[cluster.node_at(cluster.home())])
        with contextlib.suppress(tessera.Error):
            await game.add_to_counter("kills", 0, timeout=0.2)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(game.add_to_counter("kills", 5, timeout=0.2), 0.1)
        await asyncio.sleep(0.3)
        first = asyncio.create_task(game.add_to_counter("kills", 0, timeout=0.2))
        await asyncio.sleep(0.4 if CONTROL else 0.05)
        second = asyncio.create_task(game.add_to_counter("kills", 1000))
        await asyncio.wait([first])
        os.kill(home, signal.SIGKILL)
        await second
        return await game.get_counter("kills"), repr(first.exception())[:40]


with Cluster(memory="256MiB", shards=1, silence_ms=5000) as cluster:
    kills, failure = asyncio.run(play(cluster))
verdict(kills == 1105, f"after 100, a cancelled 5, {failure} and a confirmed 1000, the counter is {kills}")
