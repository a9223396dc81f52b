#!/usr/bin/env python3
"""An addition whose task has been cancelled never takes effect after its client's next read of the counter.

Items: P14, P50 and P117. The home hangs for a moment, and `asyncio.wait_for` cancels an addition, which is
then unknown. The manual says that the client's next read completes it. `AsyncClient` leaves it out of the
read, and adds it with its next addition. In the control an addition of 0 comes before the read.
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
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(game.add_to_counter("kills", 5, timeout=0.5), 0.1)
        await asyncio.sleep(0.6)
        os.kill(home, signal.SIGKILL)
        if CONTROL:
            await game.add_to_counter("kills", 0)
        before = await game.get_counter("kills")
        await game.add_to_counter("kills", 1)
        return before, await game.get_counter("kills")


with Cluster(memory="256MiB", shards=1) as cluster:
    before, after = asyncio.run(play(cluster))
verdict(after == before + 1, f"the counter read {before}, and {after} after an addition of 1")
