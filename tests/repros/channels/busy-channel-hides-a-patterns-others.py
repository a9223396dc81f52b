#!/usr/bin/env python3
"""A pattern's subscriber gets the messages of all its channels, or LOST, also beside a plain subscriber.

One AsyncClient has two tasks. One follows `match:1`, which ticks 100 times a second. The other listens to
`match:*` ten times a second. Eight other matches have a goal each second for 40 s, and the pattern's listens
should bring those. In the control the first task has a client of its own.
"""

import asyncio
import threading
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
SECONDS, MATCHES = 40, range(2, 10)


def tick():
    with tessera.Client(config) as match:
        while not stop.wait(0.01):
            match.publish("match:1", "tick")


def score():
    with tessera.Client(config) as matches:
        for goal in range(SECONDS):
            for number in MATCHES:
                matches.publish(f"match:{number}", f"goal {goal}")
            time.sleep(1)


async def follow_one(client):
    at = await client.subscribe("match:1")
    while True:
        at = (await client.listen(at))[1]


async def play():
    async with tessera.AsyncClient(config) as game, tessera.AsyncClient(config) as other:
        at = await game.subscribe("match:*", pattern=True)
        task = asyncio.create_task(follow_one(other if CONTROL else game))
        await asyncio.sleep(1)
        scoring = asyncio.create_task(asyncio.to_thread(lambda: (score(), time.sleep(3))))
        goals = listens = 0
        while not scoring.done():
            await asyncio.sleep(0.1)
            try:
                messages, at = await game.listen(at)
            except tessera.Error as error:
                return error.status == tessera.Status.LOST, f"it was told {error}"
            listens, goals = listens + 1, goals + sum(each.channel != b"match:1" for each in messages)
        scoring.result(), task.cancel()
        sent = SECONDS * len(MATCHES)
        return goals == sent, f"{listens} listens succeeded, with no LOST, and gave {goals} of {sent} goals"


with Cluster(memory="256MiB") as cluster:
    config, stop = cluster.dir / "cluster.toml", threading.Event()
    (ticker := threading.Thread(target=tick)).start()
    try:
        outcome = asyncio.run(play())
    finally:
        stop.set(), ticker.join()
verdict(*outcome)
