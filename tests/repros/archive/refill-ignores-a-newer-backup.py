#!/usr/bin/env python3
"""A key that the named backup has is not absent after the restore (docs/archive.md, "After a loss").

The archivers are down for a while, in which players get items and a backup is taken. One shard then loses its
index. The operator accepts that, starts the archivers and restores the backup with the archive. With --all
the whole cluster then loses power, after the other shard's stream has gone on. With --blocks, blocks are lost
in place of the index. In the control the archivers stay up.
"""

import sys
import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate_with_package, until, verdict

tessera = isolate_with_package()
BLOCKS = "--blocks" in sys.argv
KEYS = [f"inventory:{n}" + "{@0}" * (not BLOCKS) for n in range(200)]
PAD = b"." * (40_000 if BLOCKS else 0)

with Archived(
    **dict(servers=5, shards=1) if BLOCKS else dict(servers=6, groups=2, code="2+1", shards=2)
) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        for key in KEYS[:100]:
            client.put(key, b"stick" + PAD)
        client.sync("", all_keys=True)
        if not CONTROL:
            cluster.kill(*ARCHIVERS)
        for key in KEYS:
            client.put(key, b"sword" + PAD)
    time.sleep(7)
    cluster.must("backup", backup)
    if BLOCKS:
        cluster.lose_blocks()
    else:
        shard = cluster.status()["shards"][0]
        nodes = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])]
        for node in nodes:
            cluster.processes[node].kill()
        cluster.kill(*nodes)
        for node in nodes:
            cluster.boot(node)
        until(lambda: b"all its keys" in cluster.run("accept-loss").stdout, 60, "the loss is seen")
        cluster.must("accept-loss", "--yes")
    if not CONTROL:
        for node in ARCHIVERS:
            cluster.boot(node)
    time.sleep(5)
    if "--all" in sys.argv:
        cluster.cut_power()
        cluster.accept_loss()
    done = cluster.run("restore", backup, *beside())
    print(done.returncode, done.stdout.decode(), done.stderr.decode()[-400:])
    if done.returncode:
        cluster.must("restore", backup, "--keep-existing", "--without-archive")
    with cluster.client() as client:
        values = [(client.get(key) or b"")[:5] for key in KEYS]
old, absent = values.count(b"stick"), values.count(b"")
verdict(old + absent == 0, f"of {len(KEYS)} keys of the named backup, {old} are older and {absent} absent")
