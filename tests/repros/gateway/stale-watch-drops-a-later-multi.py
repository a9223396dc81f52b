#!/usr/bin/env python3
"""A MULTI with no WATCH runs, as on Redis, long after another transaction of its connection has failed.

Items: P87 and P91. A purchase's EXEC fails while the servers stall, and the game gives it up. The pooled
connection serves a hundred transactions of other players. Then it saves the first player's bag in a MULTI
with no WATCH, and without the purse. That gets a null reply and no error, and stores nothing, because the
purse has changed meanwhile. In the control the game sends UNWATCH after the failure.
"""

import os
import signal

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway()
    pooled, bank = Resp(port), Resp(port)
    assert pooled.all([("SET", "gold", 100), ("WATCH", "gold")]) == ["OK", "OK"]
    pause(*(pids := [pid for node, pid in cluster.pids.items() if node.startswith("memd")]))
    failed = pooled.all([("MULTI",), ("SET", "gold", 40), ("SADD", "bag", "sword"), ("EXEC",)])[-1]
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    assert failed.startswith("UNAVAILABLE"), failed
    until(lambda: bank("SET", "gold", 150) == "OK", 20, "the cluster serves")
    if CONTROL:
        pooled("UNWATCH")
    for n in range(100):
        assert pooled.all([("MULTI",), ("INCR", f"score:{n}"), ("EXEC",)])[-1] == [1]
    saved, bag = pooled.all([("MULTI",), ("SADD", "bag", "prize"), ("EXEC",)])[-1], bank("SMEMBERS", "bag")
verdict(bag == [b"prize"], f"the EXEC with no WATCH answered {saved}, and the bag has {bag}")
