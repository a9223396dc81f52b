#!/usr/bin/env python3
"""The writes of clients that time out in one stall are remembered for 5 s, however many the clients are.

400 games each send 250 INCRs of keys of their own to an --unordered gateway while one home stalls. They
time out, and send all again half a second later.

The control has 200 games.
"""

import os
import signal
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

GAMES, WRITES = 200 if CONTROL else 400, 250
isolate()
with Cluster(memory="512MiB", servers=6, groups=2, code="2+1", shards=8, silence_ms=8000) as cluster:
    check = Resp(port := cluster.gateway(unordered=True, threads=4, timeout_ms=8000))
    home = cluster.pids[cluster.node_at(cluster.home())]
    keys = [[f"gold:{game}:{n}" for n in range(WRITES)] for game in range(GAMES)]
    pipelines = [b"".join(encode("INCR", key) for key in own) for own in keys]
    games = [Resp(port) for _ in keys]
    pause(home)
    for game, pipeline in zip(games, pipelines):
        game.socket.sendall(pipeline)
    time.sleep(2)
    for game in games:
        game.replies.close(), game.socket.close()
    os.kill(home, signal.SIGCONT), time.sleep(0.5)
    games = [Resp(port) for _ in keys]
    for game, pipeline in zip(games, pipelines):
        game.socket.sendall(pipeline)
    replies = [str(game.read())[:7] for game in games for _ in range(WRITES)]
    values = check.all(("GET", key) for own in keys for key in own)
    print({reply: replies.count(reply) for reply in set(replies)})
verdict(b"2" not in values, f"{values.count(b'2')} of {len(values)} INCRs were applied twice")
