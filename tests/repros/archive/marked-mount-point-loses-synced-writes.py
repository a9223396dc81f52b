#!/usr/bin/env python3
# Marks: test
"""A restore from archivers that have lost synced writes refuses, as their own cold start does.

Items: B4, L55, P120 and P135. `init-archive` was once run on both bare mount points. The archivers restart
without their disks, and 50 more orders are synced. After a power cut the disks are mounted again. The cold
start says that the archive had fallen behind, and the operator follows docs/recovery.md, with no
--allow-older. In the control the archivers restart with their disks.
"""

import shutil
import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict

isolate_with_package()


def buy(numbers):
    with cluster.client() as client:
        for n in numbers:
            client.put(f"inv:{n}", "paid"), client.sync(f"inv:{n}", timeout=30)


def swap(away, back=None):
    for node in [] if CONTROL else ARCHIVERS:
        shutil.move(cluster.dir / node, cluster.dir / f"{away}-{node}")
        if back:
            shutil.move(cluster.dir / f"{back}-{node}", cluster.dir / node)


with Archived(shards=2) as cluster:
    cluster.archive("inv:")
    buy(range(50)), time.sleep(2)
    cluster.kill(*ARCHIVERS), swap("disk")
    for node in ARCHIVERS:
        cluster.boot(node)  # It marks an empty folder.
    buy(range(50, 100)), time.sleep(7)
    cluster.cut_power(lambda: swap("mount-point", "disk"))
    cluster.await_log("serves again", "fallen behind")
    said = "a cold start"
    if "serves again" not in (cluster.dir / "archivers.log").read_text():
        cluster.accept_loss()
        done = cluster.run("restore", "--finish", "--without-backup", *beside())
        said = (
            f"a restore that exited with {done.returncode}: {(done.stdout + done.stderr).decode().strip()!r}"
        )
        if done.returncode:
            verdict("--allow-older" in said, said)
    with cluster.client() as client:
        gone = client.multi_get(f"inv:{n}" for n in range(100)).count(None)
verdict(not gone, f"{gone} of 100 synced orders are absent after {said}")
