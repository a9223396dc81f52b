#!/usr/bin/env python3
# Marks: test
"""With `--other-keys absent`, the keys that are not archived are absent after a cold start (docs/archive.md).

After a loss the operator tries `restore --finish`, which is refused, and then restores the archive and
ends the loss. Later the power fails. The control leaves the refused command out.
"""

from lib.archived import Archived, beside
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with Archived(shards=2, memory="512MiB") as cluster:
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    shard = cluster.status()["shards"][0]
    nodes = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])]
    for node in nodes:
        cluster.processes[node].kill()
    cluster.kill(*nodes)
    for node in nodes:
        cluster.boot(node)
    cluster.accept_loss()
    refused = CONTROL or cluster.run("restore", "--finish").returncode == 1
    cluster.must("restore", "--finish", "--without-backup", *beside())
    until(lambda: cluster.run("put", "inventory:bo", "stick", "--sync").returncode == 0, 30, "syncs work")
    assert refused and cluster.run("put", "match:1", "tick").returncode == 0
    cluster.archive("inventory:")  # By its end the views list the streams.
    cluster.cut_power()
    cluster.await_cold_start()
    put = cluster.run("put", "match:2", "tick")
verdict(put.returncode == 0, f"after the cold start, a put of a new match exited with {put.returncode}")
