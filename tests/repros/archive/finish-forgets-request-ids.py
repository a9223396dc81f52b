#!/usr/bin/env python3
# Marks: test
"""A request id applies once, and after a loss of some keys the others stay as they are.

Shard 0 loses its index, and the backup is restored in parts with --keep-existing. On shard 1, which has lost
nothing, gifts are granted with request ids, and used up. The operator runs `restore BACKUP --finish`, and the
grants are sent again. None of those keys is in the backup. The control names no backup there.
"""

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, until, verdict

tessera = isolate_with_package()
GIFTS = [f"gift:{n}{{@1}}" for n in range(50)]

with Archived(servers=6, groups=2, code="2+1", shards=2) as cluster, cluster.client() as client:
    backup = cluster.dir / "monday.backup"
    client.multi_put({f"profile:{n}": "old" for n in range(50)})
    cluster.must("backup", backup)
    for gift in GIFTS:
        client.increment(gift, 1, request_id="order-" + gift)
        client.delete(gift)
    shard = cluster.status()["shards"][0]
    nodes = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])]
    for node in nodes:
        cluster.processes[node].kill()
    cluster.kill(*nodes)
    for node in nodes:
        cluster.boot(node)
    until(lambda: b"all its keys" in cluster.run("accept-loss").stdout, 60, "the loss is seen")
    cluster.must("accept-loss", "--yes")
    assert not any(client.get(gift) for gift in GIFTS)
    for part in "1/2", "2/2":
        cluster.must("restore", backup, "--keep-existing", f"--part={part}", "--without-archive")
    if CONTROL or cluster.run("restore", backup, "--finish", "--without-archive").returncode == 1:
        cluster.must("restore", "--finish", "--without-archive")
    for gift in GIFTS:
        client.increment(gift, 1, request_id="order-" + gift)
    twice = sum(client.get(gift) is not None for gift in GIFTS)
verdict(twice == 0, f"{twice} of {len(GIFTS)} orders were applied twice")
