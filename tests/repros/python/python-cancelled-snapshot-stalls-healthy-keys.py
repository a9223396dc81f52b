#!/usr/bin/env python3
"""A read that has been cancelled holds nobody up, and one shard holds up no other (docs/python.md).

One group is paused. A snapshot of Ann's key there, and of Bob's in the healthy group, is given up after 0.1
s. The client takes that read for a cancelled write, so Bob's gets and puts wait for it, and fail. In the
control the two keys are read with `multi_get`, which is given up in the same way.
"""

import asyncio
import contextlib

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
ANN, BOB = "ann{@0}", "bob{@1}"


async def play():
    async with tessera.AsyncClient(cluster.env["TESSERA_CONFIG"]) as game:
        await game.multi_put({ANN: "apple", BOB: "apple"})
        pause(*(cluster.pids[node] for node in stalled))
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for((game.multi_get if CONTROL else game.snapshot)([ANN, BOB]), 0.1)
        calls = game.get(BOB, timeout=3), game.put(BOB, "sword", timeout=3)
        ends = await asyncio.gather(*calls, return_exceptions=True)
        return [end.status.name if isinstance(end, tessera.Error) else "OK" for end in ends]


with Cluster(memory="128MiB", servers=12, groups=2, shards=2) as cluster:
    status = cluster.status()
    group = status["shards"][0]["group"]
    stalled = [cluster.node_at(each["address"]) for each in status["servers"] if each["group"] == group]
    get, put = asyncio.run(play())
    for node in stalled:
        cluster.signal(node)
verdict(get == put == "OK", f"in the healthy group, the get ended as {get} and the put as {put}")
