#!/usr/bin/env python3
"""An increment returns its own sum, so no two callers get the same number, also through one server's crash.

Items: L21, P2 and P55. Eight processes draw ticket numbers with increment(key, request_id=...). Each id is
sent once, and no call that fails is repeated. A home or a standby is killed and restarted, again and again,
each time when the cluster is whole. The control kills nothing.
"""

import itertools
import subprocess
import sys
import time
from collections import Counter

from lib.byhand import ByHand
from lib.harness import CHECKOUT, CONTROL, isolate_with_package, verdict

isolate_with_package()
GAME = """
import itertools, select, sys, time, tessera
with tessera.Client() as client:
    for n in itertools.count():
        key = f"tickets:{int(time.monotonic() * 4)}"
        try:
            print(key, client.increment(key, request_id=f"{sys.argv[1]}-{n}"))
        except tessera.Error:
            pass
        if select.select([sys.stdin], [], [], 0)[0]:
            break
"""


def drawn():
    return Counter(line for file in files for line in file.read_text().split("\n")[:-1])


with ByHand(shards=2) as cluster:
    env, files = dict(cluster.env, PYTHONPATH=str(CHECKOUT / "python")), [
        cluster.dir / f"game-{n}" for n in range(8)
    ]
    games = [
        cluster.spawn(
            sys.executable, "-B", "-c", GAME, file.name, env=env, stdin=subprocess.PIPE, stdout=file.open("w")
        )
        for file in files
    ]
    end = time.monotonic() + (20 if CONTROL else 70)
    for crashes in itertools.count(1):
        time.sleep(0.5)
        if not CONTROL:
            shard = cluster.status()["shards"][0]
            cluster.kill(node := cluster.node_at(shard["home"] if crashes % 2 else shard["standbys"][0]))
            cluster.boot(node)
        cluster.wait_whole(40)
        if max(drawn().values(), default=0) > 1 or time.monotonic() > end:
            break
    for game in games:
        game.communicate(timeout=30)
        assert game.returncode == 0
    tickets = drawn()
    twice = [ticket for ticket, count in tickets.items() if count > 1]
verdict(
    not twice,
    f"{len(twice)} of {len(tickets)} numbers were given to several callers in {crashes} rounds, such as"
    f" {twice[:2]}",
)
