#!/usr/bin/env python3
"""A commit whose task has been cancelled is not applied over its client's next write.

docs/python.md: "A write whose task is cancelled may still be applied, and later requests on its keys wait
until it has ended." No server fails. A game cancels its autosave with `task.cancel()`, and at once stores a
purchase, which is acknowledged. The client hears of the cancellation only when that task next runs, and by
then the put has gone to the library. The autosave lands last. The control first waits for the cancelled task.
"""

import asyncio

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
PLAYERS = 50


async def play(config):
    lost = 0
    async with tessera.AsyncClient(config) as game:
        for player in range(PLAYERS):
            inventory, position = f"inventory:{player}", f"position:{player}"
            await game.multi_put({inventory: "", position: "town"})
            steps = [tessera.Step.put(position, "shop"), tessera.Step.put(inventory, "apple")]
            autosave = asyncio.create_task(game.commit(steps))
            await asyncio.sleep(0)
            autosave.cancel()
            if CONTROL:
                await asyncio.wait([autosave])
            await game.put(inventory, "apple,sword")
            await game.flush()
            lost += await game.get(inventory) != b"apple,sword"
    return lost


with Cluster(memory="256MiB") as cluster:
    lost = asyncio.run(play(cluster.env["TESSERA_CONFIG"]))
verdict(not lost, f"{lost} of {PLAYERS} swords that were stored after a cancelled save were gone")
