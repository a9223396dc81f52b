#!/usr/bin/env python3
# Marks: open
"""A restore from folders that no archiver vouches for refuses, or brings back every synced write.

Items: L55, B3, P120 and P135. Both archivers' folders are copied, as by a nightly job. Fifty more orders are
synced, and the power fails. The archivers stay down, and the operator gives the restore of docs/recovery.md
the copies, with no --allow-older. In the control it gets the true folders.
"""

import shutil
import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict

isolate_with_package()


def buy(numbers):
    with cluster.client() as client:
        for n in numbers:
            client.put(f"inv:{n}", "paid"), client.sync(f"inv:{n}")


with Archived(shards=2) as cluster:
    cluster.archive("inv:")
    buy(range(50)), time.sleep(2)
    for node in ARCHIVERS:
        shutil.copytree(cluster.dir / node, cluster.dir / f"copy-of-{node}")
    time.sleep(8), buy(range(50, 100)), time.sleep(2)
    cluster.cut_power(lambda: [cluster.processes.pop(node) for node in ARCHIVERS])
    cluster.accept_loss()
    folders = [cluster.dir / (node if CONTROL else f"copy-of-{node}") for node in ARCHIVERS]
    done = cluster.run("restore", "--finish", "--without-backup", *beside(folders))
    said = (done.stdout + done.stderr).decode().strip()
    if done.returncode:
        verdict("--allow-older" in said, f"the restore refuses: {said}")
    with cluster.client() as client:
        gone = client.multi_get(f"inv:{n}" for n in range(100)).count(None)
verdict(not gone, f"{gone} of 100 synced orders are absent; the restore exited with 0 and said {said!r}")
