#!/usr/bin/env python3
"""A write whose task has been cancelled is not applied after its client's next delete of that key by prefix.

docs/python.md: "later calls on its keys wait until it has ended". No server fails. A match ends: the game
cancels its pending saves, and at once deletes the match's keys with `delete_prefix`, which is acknowledged
and counts them. That call waits only for cancelled writes of a key that equals the prefix, so a save lands
last and brings the match back. The control deletes the same keys one by one.
"""

import asyncio

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
MATCHES, SAVES = 50, 8


async def play(config):
    back = 0
    async with tessera.AsyncClient(config) as game:
        for match in range(MATCHES):
            keys = [f"match:{match}:{part}" for part in ("score", "map")]
            await game.multi_put(dict.fromkeys(keys, "old"))
            steps = [tessera.Step.put(key, "saved") for key in keys]
            saves = asyncio.gather(*(game.commit(steps) for _ in range(SAVES)), return_exceptions=True)
            await asyncio.sleep(0)
            saves.cancel()
            if CONTROL:
                await asyncio.gather(*map(game.delete, keys))
            else:
                assert await game.delete_prefix(f"match:{match}:") == len(keys)
            await game.flush(), await asyncio.wait([saves]), saves.exception()
            back += any(await game.multi_get(keys))
    return back


with Cluster(memory="256MiB", shards=1) as cluster:
    back = asyncio.run(play(cluster.env["TESSERA_CONFIG"]))
verdict(not back, f"{back} of {MATCHES} matches that were deleted after a cancelled save came back")
