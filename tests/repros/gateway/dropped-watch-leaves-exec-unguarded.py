#!/usr/bin/env python3
"""After a WATCH that failed, the next EXEC answers EXECABORT.

Uploads that are under way have taken the gateway's memory. A WATCH of 120 long keys is over 64 KiB, and gets
UNAVAILABLE before it has been read whole. The gateway does not note that it was a WATCH, so the EXEC runs
with no guard, over another client's write. In the control the WATCH fails for a key that is too long.
"""

import sys
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

KEYS = ["stock", "k" * 2000] if CONTROL else ["stock", *(f"{n}:".ljust(1000, "k") for n in range(120))]

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    port, uploads = cluster.gateway(threads=1, buffer_memory="32MiB", timeout_ms=10_000), []
    for size in (kib << 10 for kib in (1000, 300, 100, 50) for _ in range(25)):
        uploads.append(Resp(port))
        uploads[-1].socket.sendall(encode("SET", "replay", "x" * size)[:-100]), time.sleep(0.01)
    game, rival = Resp(port), Resp(port)
    watched = game("WATCH", *KEYS)
    if not isinstance(watched, Refused):
        sys.exit("the WATCH did not fail")
    assert rival("SET", "stock", "sold") == "OK"
    answer = game.all([("MULTI",), ("SET", "stock", "mine"), ("EXEC",)])[-1]
verdict(str(answer).startswith("EXECABORT"), f"the WATCH got '{watched[:75]}', and the EXEC got {answer}")
