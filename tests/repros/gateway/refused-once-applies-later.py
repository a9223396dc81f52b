#!/usr/bin/env python3
"""Once a sending with ONCE has been told that it changed nothing, no other sending with that id applies.

A gateway stalls with an order unread. The game repeats the order through another, and gets an ERR that says
that nothing was applied, because the player's log is too large for a transaction. It refunds the order, and
trims the log. That ERR has left the id unused, so the first sending applies when its gateway resumes. In the
control the repeat changes nothing because the log's key has another type, and that answer stands.
"""

import os
import signal

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

BUY = "redis.call('APPEND', KEYS[2], 'sword,') return redis.call('DECRBY', KEYS[1], 60)"
ORDER = ("ONCE", "order-81", "EVAL", BUY, 2, "gold:ann", "log:ann")

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    first = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    stalled, game = cluster.children[-1].pid, Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    assert first("SET", "gold:ann", 100) == "OK"
    game(*(("RPUSH", "log:ann", "x") if CONTROL else ("SET", "log:ann", "x" * 2_200_000)))
    pause(stalled)
    first.socket.sendall(encode(*ORDER))
    answer = game(*ORDER)
    assert isinstance(answer, Refused) and answer.startswith(("ERR", "WRONGTYPE")), answer
    assert game("DEL", "log:ann") == 1
    os.kill(stalled, signal.SIGCONT)
    late = first.read()
    gold = int(game("GET", "gold:ann"))
verdict(
    gold == 100,
    f"the repeat got '{answer[:50]}', the first sending then got {str(late)[:20]}, and {gold} gold is left",
)
