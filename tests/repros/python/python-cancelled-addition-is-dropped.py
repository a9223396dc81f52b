#!/usr/bin/env python3
"""An addition whose task has been cancelled is counted once its client's next addition succeeds.

docs/python.md calls such a write unknown, and docs/transactions.md says never to repeat an unknown addition,
because the next one completes it. The home hangs for a moment, and `asyncio.wait_for` cancels an addition.
That later reaches its own deadline, and the library ends it as not applied, of which nobody hears. The
blocking client carries such an addition over to its next one, and `AsyncClient` does not. In the control the
caller waits for the answer, and repeats the addition if that says that it was not applied.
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
        owed = 0
        try:
            with contextlib.suppress(tessera.OutcomeUnknown, TimeoutError):
                await asyncio.wait_for(game.add_to_counter("kills", 5, timeout=0.5), None if CONTROL else 0.1)
        except tessera.Error:
            owed = 5
        await asyncio.sleep(0.6)
        os.kill(home, signal.SIGKILL)
        await game.add_to_counter("kills", owed)
        return await game.get_counter("kills")


with Cluster(memory="256MiB", shards=1) as cluster:
    kills = asyncio.run(play(cluster))
verdict(kills == 105, f"after 100, an unanswered 5 and a confirmed addition, the counter is {kills}")
