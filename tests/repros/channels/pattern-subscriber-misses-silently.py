#!/usr/bin/env python3
"""A pattern's subscriber that has missed messages gets LOST, also while its other channels are busy.

Two games listen to `match:*` ten times a second, one with a blocking client and `wait=False`, and one with
asyncio and a plain listen. They stop for 32 s, in which match 7 has a message of 1 kB. Then five other
matches begin to tick, and 40 more messages follow for match 7. Those must arrive, or a listen must say LOST.
The control stops for 2 s.
"""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
LISTENS = 150


async def follow(listen, news):
    """Returns whether it was told of a loss, and the channels of the messages that it got."""
    heard = []
    for _ in range(LISTENS):
        await asyncio.sleep(0.1)
        try:
            messages, news = await listen(news)
        except tessera.Error as error:
            if error.status == tessera.Status.LOST:
                return True, heard
        else:
            heard += [message.channel for message in messages]
    return False, heard


async def without_waiting(config, news):
    with tessera.Client(config) as game:
        return await follow(lambda at: asyncio.to_thread(game.listen, at, wait=False), news)


async def with_asyncio(config, news):
    async with tessera.AsyncClient(config) as game:
        return await follow(game.listen, news)


def tick():
    while not stop.wait(0.02):
        for number in range(5):
            matches.publish(f"match:{100 + number}", "tick")


with Cluster(memory="256MiB") as cluster, ThreadPoolExecutor() as pool:
    config, stop = cluster.dir / "cluster.toml", threading.Event()
    matches = tessera.Client(config)
    news = matches.subscribe("match:*", pattern=True)
    matches.publish("match:7", "x" * 1000)
    time.sleep(2 if CONTROL else 32)
    pool.submit(tick)
    games = {
        game.__name__: pool.submit(asyncio.run, game(config, news))
        for game in (without_waiting, with_asyncio)
    }
    try:
        for goal in range(40):
            time.sleep(0.1), matches.publish("match:7", f"goal {goal}")
        ends = {name: game.result() for name, game in games.items()}
    finally:
        stop.set()
verdict(
    all(told or heard.count(b"match:7") == 41 for told, heard in ends.values()),
    "; ".join(
        f"{name} {'was told LOST' if told else f'had {LISTENS} listens with no LOST'}, and got"
        f" {heard.count(b'match:7')} of the 41 messages of match 7 among {len(heard)}"
        for name, (told, heard) in ends.items()
    ),
)
