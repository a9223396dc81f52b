#!/usr/bin/env python3
"""A restore that may lack synced writes needs --allow-older (docs/archive.md, "After a loss").

The archivers' folders are copied, and then every key is written again and synced. Blocks are lost, and the
copies are restored while no archiver answers. In the control the folders themselves are.
"""

import shutil
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(2000)]


def save(item: bytes) -> None:
    mark = client.stats()["loss_mark"]
    for key in KEYS:
        client.put(key, item * 200)
    client.sync("", since=mark, all_keys=True, timeout=30)


with Archived(shards=1) as cluster:
    cluster.archive("inventory:")
    client = cluster.client()
    save(b"stick")
    time.sleep(2)
    copies = [shutil.copytree(cluster.dir / node, cluster.dir / f"copy-of-{node}") for node in ARCHIVERS]
    save(b"sword")
    cluster.lose_blocks()
    cluster.kill(*ARCHIVERS)
    folders = [cluster.dir / node for node in ARCHIVERS] if CONTROL else copies
    restore = cluster.run("restore", *folders, "--keep-existing")
    if restore.returncode and b"--allow-older" in restore.stderr and not CONTROL:
        verdict(True, "the restore refuses the copies")
    restore.check_returncode()
    old = sum(client.get(key) != b"sword" * 200 for key in KEYS)
verdict(old == 0, f"{old} of {len(KEYS)} synced swords went back to sticks")
