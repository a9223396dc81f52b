#!/usr/bin/env python3
"""Gets and writes go on while an archiver is slow or dead (docs/archive.md), also after an abandoned sync.

The archivers stall. A game limits its sync with `asyncio.wait_for`, or a signal interrupts it in the blocking
client. The package takes a sync for a write, so every later request on that key waits until the sync has
reached its own timeout of 10 s, and those with a shorter one fail. The control limits it with `timeout`.
"""

import asyncio
import contextlib
import signal

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
LIMIT, failed = 0.1 if CONTROL else None, []


@contextlib.contextmanager
def noting(name):
    try:
        yield
    except tessera.Error:
        failed.append(name)


def out_of_time(*_):
    raise TimeoutError


async def play(config):
    async with tessera.AsyncClient(config) as game:
        await game.put("inventory:ann", "sword")
        with contextlib.suppress(TimeoutError, tessera.Error):
            await asyncio.wait_for(game.sync("inventory:ann", timeout=LIMIT), 0.5)
        with noting("awaited get"):
            await game.get("inventory:ann", timeout=1)
        with noting("awaited put"):
            await game.put("inventory:ann", "sword,shield", timeout=1)


signal.signal(signal.SIGALRM, out_of_time)
with Cluster(memory="256MiB", archive=True) as cluster:
    game = tessera.Client(cluster.env["TESSERA_CONFIG"])
    pause(*(pid for node, pid in cluster.pids.items() if node.startswith("archiver")))
    asyncio.run(play(cluster.env["TESSERA_CONFIG"]))
    game.put("inventory:bob", "sword")
    with contextlib.suppress(TimeoutError, tessera.Error):
        signal.setitimer(signal.ITIMER_REAL, 0.5)
        game.sync("inventory:bob", timeout=LIMIT)
    signal.setitimer(signal.ITIMER_REAL, 0)
    with noting("blocking get"):
        game.get("inventory:bob", timeout=1)
    with noting("blocking put"):
        game.put("inventory:bob", "sword,shield", timeout=1)
    for node in [node for node in cluster.pids if node.startswith("archiver")]:
        cluster.signal(node)
verdict(not failed, f"{len(failed)} of 4 requests failed behind an abandoned sync: {failed}")
