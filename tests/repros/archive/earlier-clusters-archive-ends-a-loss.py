#!/usr/bin/env python3
# Marks: test
"""A restore after a loss "refuses if it lacks the copy of an archiver that is named or listed", unless it has
--allow-older (docs/archive.md, "After a loss").

A cluster was once made anew from its archive, so each archiver has two folders, and a restore must name one.
After a later power cut, the operator names the earlier folder. That must be refused, or else the right folder
must still bring the synced write back. In the control the operator names the right one at once.
"""

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate, verdict

isolate()


def folders():
    return {path for node in ARCHIVERS for path in (cluster.dir / node).iterdir() if path.is_dir()}


with Archived(shards=2) as cluster:
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "stick", "--sync")
    earlier = folders()
    cluster.lose_etcd_too()
    cluster.must("restore", "--finish", "--without-backup", *beside(earlier))
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.kill(*ARCHIVERS)
    for node in ARCHIVERS:
        del cluster.processes[node]
    cluster.cut_power()
    cluster.accept_loss()
    for node in ARCHIVERS:
        cluster.boot(node)
    codes = [
        cluster.run("restore", *named, "--keep-existing").returncode
        for named in [*([] if CONTROL else [earlier]), folders() - earlier]
    ]
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the restores exited with {codes}, and the synced sword is now {value!r}")
