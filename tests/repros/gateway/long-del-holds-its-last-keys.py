#!/usr/bin/env python3
"""A write of a healthy key succeeds, although another client's long DEL has yet to reach that key.

The DEL goes key by key and outlasts the gateway's timeout, so a SET of its last key gets UNAVAILABLE. In the
control the SET is of a key that the DEL does not name.
"""

import sys
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
KEYS = [f"match:{n}" for n in range(1_000_000)]

with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    port = cluster.gateway(timeout_ms=300)
    cleaner, game = Resp(port), Resp(port)
    until(lambda: game("SET", KEYS[0], "over") == "OK", 10, "the first key is stored")
    cleaner.socket.sendall(encode("DEL", *KEYS))
    until(lambda: game("GET", KEYS[0]) is None, 30, "the DEL has begun")
    time.sleep(0.2)
    reply = game("SET", "another" if CONTROL else KEYS[-1], "new")
    cleaner.socket.settimeout(120)
    if (count := cleaner.read()) not in (1, 2):
        sys.exit(f"the DEL got {count}")
verdict(reply == "OK", f"the SET got {reply}")
