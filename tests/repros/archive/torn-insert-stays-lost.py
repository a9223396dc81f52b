#!/usr/bin/env python3
# Marks: test
"""A refill names each trade that it leaves in part, and afterwards no key answers "lost".

This is `refill-names-what-it-tears` with nothing left to chance. The archivers are down while two games each
create a key in both groups. One tidies up, and the other makes no further call. The group of their first keys
then loses its power.
"""

import os
import re

from lib.harness import Cluster, isolate_with_package, until, verdict
from lib.membership import must, start_again

tessera = isolate_with_package()

with Cluster(memory="256MiB", servers=6, groups=2, code="2+1", shards=2, archive=True) as cluster:
    cluster.has_backup = True
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    archivers = re.findall(r"archiver  (\S+)", must(cluster, "archive"))
    status = cluster.status()
    group_of = {server["address"]: server["group"] for server in status["servers"]}
    group = [cluster.node_at(a) for a in group_of if group_of[a] == group_of[status["shards"][1]["home"]]]
    games = {name: tessera.Client() for name in ("tidy", "idle")}
    down = [cluster.signal(f"archiver-{n}") for n in (0, 1)]
    for name, game in games.items():
        assert game.commit([tessera.Step.put(f"{name}{{@{n}}}", "x") for n in (1, 0)], request_id=name)
    games["tidy"].close()
    for node in [cluster.signal(node) for node in group] + down:
        start_again(cluster, node)
    until(lambda: cluster.run("accept-loss", yes=True).returncode == 0, 60, "the loss is accepted")
    folders = sorted((cluster.dir / "archive").glob("archiver-*"))
    until(
        lambda: all(any(b"idle{@0}" in file.read_bytes() for file in f.glob("*/shard-0.*")) for f in folders),
        30,
        "the archivers have the survivor's halves",
    )
    restore = cluster.run("restore", *archivers, "--keep-existing", "--allow-torn")
    restore.check_returncode()
    scan = cluster.run("scan")
verdict(
    scan.returncode == 0 and scan.stdout.split() == [b"tidy{@0}"] and b"in part" in restore.stderr,
    f"the restore said {restore.stderr}, and a scan {scan.stdout + scan.stderr}",
)
