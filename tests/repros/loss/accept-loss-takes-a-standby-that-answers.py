#!/usr/bin/env python3
"""`accept-loss` does not give up a shard whose standby answers that very command, with all its data.

docs/runbook.md, TesseraDataUnreadable. A home dies while the keepers are cut off from its standby. Status
used to say "no copy of its index answers", and showed the standby as `joining`, so step 1 found no server to
mend. In the control the cut has ended before.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand(apart=True, shards=1) as cluster:
    cluster.run("put", "gold", 40).check_returncode()
    time.sleep(3)
    shard = cluster.status()["shards"][0]
    home, standby = cluster.node_at(shard["home"]), cluster.node_at(shard["standbys"][0])
    cluster.cut(cluster.keepers, [standby])
    cluster.kill(home)
    time.sleep(5)
    cluster.boot(home)  # Step 2.
    CONTROL and cluster.heal()
    time.sleep(5)
    print(status := cluster.run("status").stdout.decode())
    assert "SILENT" not in status
    accepted = cluster.run("accept-loss", yes=True).returncode
    cluster.heal()
    time.sleep(3)
    got = cluster.run("get", "gold")
verdict(
    got.stdout == b"40",
    f"accept-loss exits {accepted}; then a get exits {got.returncode} with {got.stdout!r}",
)
