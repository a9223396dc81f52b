#!/usr/bin/env python3
# Marks: test
"""After a power cut an archiver loads the cluster by itself (docs/archive.md, "After a power cut").

The power returns, the cold start ends, a game saves and syncs, and the power fails again at once. Both
archivers have all that was ever written. The one that does not load the cluster must give a plain reason, if
any. The control waits 3 s before the second cut.
"""

import time

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()

with Archived(shards=4) as cluster:
    for _ in range(2):  # By the end of the second, the views list the streams.
        cluster.archive("inventory:")
    client, log = cluster.client(), cluster.dir / "archivers.log"
    client.put("inventory:ann", "stick"), client.sync("inventory:ann")
    cluster.cut_power()
    cluster.await_cold_start()
    client.put("inventory:ann", "sword")
    client.sync("", since=client.stats()["loss_mark"], all_keys=True)
    time.sleep(3 if CONTROL else 0)
    said = log.read_text()
    cluster.cut_power()
    cluster.await_log("serves again", "fallen behind")
    said += log.read_text()
    value = cluster.run("get", "inventory:ann").stdout
complaints = [line for line in said.splitlines() if "Runtime error" in line or "fallen behind" in line]
verdict(
    value == b"sword" and not complaints, f"the synced save is {value}, and the archivers said {complaints}"
)
