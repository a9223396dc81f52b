#!/usr/bin/env python3
# Marks: test
"""A restore with --overwrite takes a counter back to the backup's sum.

There is no fault. A counter has a part for each client, and the restore judges each part as a key of its own.
In the control the same numbers are plain integers.
"""

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict


def add(client, delta):
    client.increment("gems", delta) if CONTROL else client.add_to_counter("gems", delta)


def read(client):
    return int(client.get("gems")) if CONTROL else client.get_counter("gems")


tessera = isolate_with_package()
with Cluster(memory="256MiB") as cluster:
    backup = cluster.dir / "monday.backup"
    game, shop = (tessera.Client(cluster.dir / "cluster.toml") for _ in range(2))
    add(game, 1000)
    cluster.run("backup", backup).check_returncode()
    add(game, 1000), add(shop, -1500)
    cluster.run("restore", backup, "--overwrite").check_returncode()
    back = read(game)
verdict(
    back == 1000, f"a counter that was 1000 at the backup, and then 2000 and 500, is {back} after the restore"
)
