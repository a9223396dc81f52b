#!/usr/bin/env python3
"""A shard whose standby falls silent while every keeper is away waits, says why, and goes on at the
operator's word, with every key, in a group that has no spare.

docs/runbook.md, TesseraNotServing. In the control the keepers stay, and no word is needed.
"""

import os
import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(servers=3, code="2+1", shards=1) as cluster:
    cluster.run("put", "gold", 100).check_returncode()
    standby = cluster.status()["shards"][0]["standbys"][0]
    cluster.kill(*[] if CONTROL else cluster.keepers)
    os.kill(cluster.pids[cluster.node_at(standby)], signal.SIGSTOP)
    time.sleep(3)
    if not CONTROL:
        for keeper in cluster.keepers:
            cluster.boot(keeper)
        until(
            lambda: f"need the log on {standby}" in cluster.run("status").stdout.decode(), 30, "status tells"
        )
        assert cluster.run("get", "gold", timeout_ms=2000).returncode != 0, "the shard did not wait"
        assert cluster.run("accept-loss", yes=True).returncode == 1, "--switched-off was not asked for"
        cluster.run("accept-loss", yes=True, switched_off=True).check_returncode()
    got = cluster.run("get", "gold")
verdict(got.stdout == b"100", f"a get gave {(got.stdout + got.stderr).decode().strip()!r}")
