#!/usr/bin/env python3
# Marks: test
"""A key that is deleted between the parts of a restore stays deleted, and that restore can be ended.

One part of two is run, its keys are sold, and it is run again. The other part ends the restore. A second
restore is given up after one part. Last, an overwrite in parts takes counters back. The control sells
nothing.
"""

from lib.harness import CONTROL, Cluster, Resp, isolate_with_package, verdict


def restore(*words):
    cluster.run("restore", *words).check_returncode()
    cluster.run("wait").check_returncode()
    return b"RESTORING" in cluster.run("status").stdout


tessera = isolate_with_package()
ITEMS, COUNTERS = [f"sword:{n}" for n in range(200)], [f"gems:{n}" for n in range(20)]
with Cluster(memory="256MiB", shards=2) as cluster:
    store, first, second = Resp(cluster.gateway()), cluster.dir / "first", cluster.dir / "second"
    clients = [tessera.Client(cluster.dir / "cluster.toml") for _ in range(4)]
    store.all(("SET", item, "sharp") for item in ITEMS)
    for client in clients[:2]:
        for name in COUNTERS:
            client.add_to_counter(name, 5)
    for backup in (first, second):
        cluster.run("backup", backup).check_returncode()
    store.all(("DEL", item) for item in ITEMS)

    is_open = [restore(first, "--keep-existing", "--part=1/2")]
    sold = [] if CONTROL else [item for item in ITEMS if store("DEL", item) == 1]
    is_open += [restore(first, "--keep-existing", f"--part={part}") for part in ("1/2", "2/2")]
    absent = [item for item in ITEMS if store("GET", item) is None]
    is_open += [restore(second, "--keep-existing", "--part=2/2"), restore("--finish", "--without-backup")]

    for client in clients[2:]:
        for name in COUNTERS:
            client.add_to_counter(name, 100)
    is_open += [restore(first, "--overwrite", f"--part={part}") for part in ("1/2", "2/2")]
    sums = {clients[0].get_counter(name) for name in COUNTERS}
verdict(
    (CONTROL or sold) and absent == sold and is_open == [1, 1, 0, 1, 0, 0, 0] and sums == {10},
    f"{len(sold)} items were sold and {len(absent)} are absent; open: {is_open}; sums: {sums}",
)
