#!/usr/bin/env python3
"""A save that is sent again at once after UNAVAILABLE is still guarded by the key that it only watches.

Items: P91. A server watches a match's owner, and its save fails while the memory servers stall. Another
server takes the match over, and saves. The first sends its save again, with a fresh key for its receipt. That
neither has the same keys nor names the watched one, so it runs unguarded. The control keeps that key.
"""

import os
import signal

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()


def save(receipt):
    return former.all([("MULTI",), ("SET", "match", "old"), ("SET", f"receipt:{receipt}", 1), ("EXEC",)])[-1]


with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway()
    former, heir = Resp(port), Resp(port)
    assert former.all([("SET", "owner", "former"), ("WATCH", "owner")]) == ["OK", "OK"]
    pause(*(pids := [pid for node, pid in cluster.pids.items() if node.startswith("memd")]))
    failed = save(1)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    assert failed.startswith("UNAVAILABLE"), failed
    until(lambda: heir("MSET", "owner", "heir", "match", "new") == "OK", 20, "the cluster serves")
    again, match = save(1 if CONTROL else 2), heir("GET", "match")
verdict(match == b"new", f"the second EXEC answered {again}, and the heir's save is now {match}")
