#!/usr/bin/env python3
# Marks: test
"""The second `tessera up --archive` brings the keys back (docs/archive.md).

A trade's first key is given up with its group, so the other key's fate is lost. After `down`, some flag of
`up` must still bring back the other synced keys. In the control the trade is tidied up before the loss.
"""

import time

from lib.harness import CONTROL, Cluster, isolate_with_package, until, verdict

tessera = isolate_with_package()

with Cluster(memory="256MiB", servers=6, groups=2, code="2+1", shards=2, archive=True) as cluster:
    cluster.has_backup = True
    status = cluster.status()
    group_of = {server["address"]: server["group"] for server in status["servers"]}
    nodes = [cluster.node_at(a) for a in group_of if group_of[a] == group_of[status["shards"][1]["home"]]]
    game = tessera.Client(cluster.dir / "cluster.toml")
    game.put("seller{@0}", "sword")
    assert game.commit(
        [tessera.Step.put("buyer{@1}", "sword"), tessera.Step.delete("seller{@0}")], request_id="1"
    )
    if CONTROL:
        game.close()
    for node in nodes:
        cluster.signal(node)
    time.sleep(0.5)
    for node in nodes:
        cluster.run("start", node, dir=cluster.dir).check_returncode()
    until(lambda: b"all its keys" in cluster.run("accept-loss").stdout, 30, "the loss is seen")
    cluster.run("accept-loss", "--yes", "--no-backup", "--without-archive").check_returncode()
    until(lambda: cluster.run("put", "gems", 100, sync=True).returncode == 0, 30, "a write is synced")
    cluster.run("down", dir=cluster.dir).check_returncode()
    flags = [
        flag
        for flag in ("--allow-older", "--allow-torn")
        if flag in cluster.run("up", "--help").stdout.decode()
    ]
    up = cluster.run("up", *flags, dir=cluster.dir, **cluster.flags)
    gems = cluster.run("get", "gems").stdout
verdict(gems == b"100", f"up exited with {up.returncode}: {up.stderr[-130:]}")
