#!/usr/bin/env python3
"""An MGET whose reply has passed 64 MiB is refused at once, and fetches no further values.

The gateway knows the answer after 17 values of 4 MB. It fetches all the others too, and only then answers,
long after its timeout of 2 s. The 40,000 names here repeat eight keys, which saves the script memory. The
control names 40 keys, and is refused as well.
"""

import os
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="512MiB", shards=2, silence_ms=5000) as cluster:
    game = Resp(cluster.gateway(threads=1))
    for n in range(8):
        assert game("SET", f"replay:{n}", os.urandom(4_000_000)) == "OK"
    began = time.monotonic()
    try:
        answer = game("MGET", *(f"replay:{n % 8}" for n in range(40 if CONTROL else 40_000)))
        assert "64 MiB" in answer, answer
    except TimeoutError:
        answer = "no answer"
    waited = time.monotonic() - began
verdict(waited < 10, f"after {waited:.1f} s the MGET had '{answer}'")
