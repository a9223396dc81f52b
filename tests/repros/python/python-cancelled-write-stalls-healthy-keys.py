#!/usr/bin/env python3
"""A request behind a cancelled write waits only "until it has ended" (docs/python.md).

One group stalls. A save there is cancelled, and the next save of that key waits for it. Another player's save
in the healthy group is cancelled too, and ends within a millisecond. But all who follow cancelled writes
stand in one queue, so that player's next put waits for the stalled group, and fails. In the control nobody
follows the first save.
"""

import asyncio

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()


async def cancel(write):
    task = asyncio.create_task(write)
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])


async def play():
    async with tessera.AsyncClient(cluster.env["TESSERA_CONFIG"]) as game:
        await game.multi_put({"ann{@0}": "", "bob{@1}": ""})
        pause(*(cluster.pids[node] for node in stalled))
        await cancel(game.put("ann{@0}", "apple"))
        follower = asyncio.create_task(asyncio.sleep(9) if CONTROL else game.put("ann{@0}", "sword"))
        try:
            for _ in range(50):  # The cancelled save may end before the next one begins.
                await cancel(game.put("bob{@1}", "apple"))
                await game.put("bob{@1}", "sword", timeout=2)
            return "OK"
        except tessera.Error as error:
            return error.status.name
        finally:
            follower.cancel()


with Cluster(memory="128MiB", servers=12, groups=2, shards=2) as cluster:
    status = cluster.status()
    group = status["shards"][0]["group"]
    stalled = [cluster.node_at(each["address"]) for each in status["servers"] if each["group"] == group]
    outcome = asyncio.run(play())
    for node in stalled:
        cluster.signal(node)
verdict(outcome == "OK", f"the put in the healthy group ended as {outcome}")
