#!/usr/bin/env python3
"""A gateway that starts while one group is silent listens about as soon with many threads as with one.

docs/gateway.md: it listens once its reads have succeeded, "or after 2.5 s". Each thread has a client, which
waits a second or two for a silent group as it opens. In the control no group is silent.
"""

import subprocess
import time

from lib.gateway import pause
from lib.harness import CONTROL, isolate, verdict
from lib.racked import Racked


def seconds_to_listen(threads):
    start = time.monotonic()
    gateway = cluster.start("gateway", port=0, threads=threads, stdout=subprocess.PIPE)
    assert b"listening" in gateway.stdout.readline()
    return time.monotonic() - start


isolate()
with Racked(groups="000111222", code="2+1", shards=3) as cluster:
    CONTROL or pause(*(cluster.pids[server] for server in cluster.servers[6:]))
    one, many = seconds_to_listen(1), seconds_to_listen(16)
verdict(many < 8, f"with one thread it listened after {one:.1f} s, and with 16 after {many:.1f} s")
