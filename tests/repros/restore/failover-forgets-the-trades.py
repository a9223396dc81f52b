#!/usr/bin/env python3
"""The restore after a loss asks for --allow-torn just if there were transactions, and lists the keys.

There is no archive, and the home that saw the trade has been replaced since. The control makes no trade.
"""

import os

from lib.archived import Archived
from lib.harness import CONTROL, Refused, Resp, isolate, verdict

isolate()
KEYS = [f"item:{n}" for n in range(4000)]
with Archived(shards=2) as cluster:
    store, backup = Resp(cluster.gateway(unordered=True)), cluster.dir / "monday.backup"
    store.all(("SET", key, os.urandom(1000)) for key in KEYS)
    cluster.must("backup", backup)
    if not CONTROL:
        assert store("MSET", "ann{@0}", 0, "bo{@1}", 1) == "OK"
    for _ in range(2):
        cluster.kill(home := cluster.node_at(cluster.home()))
        cluster.boot(home)
        cluster.must("wait")
    cluster.lose_blocks()
    store = Resp(cluster.gateway())
    lost = {
        key for key, reply in zip(KEYS, store.all(("GET", key) for key in KEYS)) if isinstance(reply, Refused)
    }
    words = "restore", backup, "--keep-existing", "--without-archive"
    refused = b"--allow-torn" in cluster.run(*words).stderr
    lines = cluster.run(*words, "--allow-torn").stdout.decode().splitlines()
    listed = {line.removeprefix("may be torn: ") for line in lines if line.startswith("may be torn: ")}
    back = sum(isinstance(reply, bytes) for reply in store.all(("GET", key) for key in KEYS))
verdict(
    lost and refused != CONTROL and listed == (set() if CONTROL else lost) and back == len(KEYS),
    f"{len(lost)} keys were lost; refused: {refused}; it listed {len(listed)}, and {back} keys are there",
)
