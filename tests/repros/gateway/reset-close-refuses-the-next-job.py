#!/usr/bin/env python3
"""A client that has read every reply and then closes makes no other client's writes fail.

There is no fault and no timeout. A job sends a pipeline of INCRBYs that takes over 100 ms, reads all the
replies, and closes with SO_LINGER 0, as Jedis does. The next job credits the same players.

The control closes without SO_LINGER.
"""

import socket
import struct
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

PLAYERS = 3000
isolate()
with Cluster(memory="256MiB", shards=2, silence_ms=3000) as cluster:
    port, failed = cluster.gateway(), []
    for _ in range(4):
        job, began = Resp(port), time.monotonic()
        if not CONTROL:
            job.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        replies = job.all((("INCRBY", f"gold:{n}", 10) for n in range(PLAYERS)), depth=PLAYERS)
        job.replies.close(), job.socket.close()
        refused = [reply for reply in replies if isinstance(reply, Refused)]
        failed.append(len(refused))
        print(f"{time.monotonic() - began:.2f} s, {len(refused)} errors", *refused[:1])
        time.sleep(1)
    gold = Resp(port)("GET", "gold:7")
verdict(not any(failed), f"four jobs of {PLAYERS} credits had {failed} errors, and 4 x 10 gold made {gold}")
