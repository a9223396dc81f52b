#!/usr/bin/env python3
"""A home's death is failed over within 10 s although nothing reads the log of one of two keepers."""

import contextlib
import os
import time
import urllib.error
import urllib.request

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand() as cluster:
    cluster.kill("keeper-0")
    unread, pipe = os.pipe()
    cluster.spawn(*cluster.command("keeper", name="keeper-0", metrics="127.0.0.1:7101"), stderr=pipe)
    time.sleep(4)
    cluster.wait_whole()
    if not CONTROL:  # The collector of logs has stalled, and its pipe has filled.
        filler = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(filler, b"\n")
    seconds = cluster.failover_seconds(25)
    try:
        health = urllib.request.urlopen("http://127.0.0.1:7101/health", timeout=5).status
    except OSError as error:
        health = getattr(error, "code", "no answer")
    print("that keeper's /health:", health)
verdict(
    seconds is not None and seconds <= 10,
    f"service was back after {seconds:.1f} s" if seconds is not None else "no service after 25 s",
)
