#!/usr/bin/env python3
# Marks: test
"""A restore that may lack synced writes needs --allow-older (docs/archive.md, "After a loss").

An archiver is dropped while it runs, and is then stopped. A write is synced to the other. Both are listed
again, but the power fails before the first has started, and the other comes back with its disk not mounted.
The first one's old copy must be refused. In the control it is stopped before it is dropped.
"""

import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate, verdict

isolate()
FIRST, SECOND = ARCHIVERS.values()
PREFIXES = "--prefix=inventory:", "--prefix=match:"

with Archived(shards=2) as cluster:
    cluster.archive("inventory:", "match:")
    cluster.must("put", "inventory:ann", "nothing", "--sync")
    game = cluster.spawn("sh", "-c", 'while "$0" put match:7 state --sync; do :; done', cluster.tessera)
    time.sleep(1)
    if CONTROL:
        cluster.kill("archiver-0")
    cluster.must("archive", "--to", SECOND, *PREFIXES)
    game.kill()
    cluster.kill("archiver-0")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.must("archive", "--to", FIRST, "--to", SECOND, *PREFIXES, "--no-wait")
    cluster.kill(*ARCHIVERS)
    for node in ARCHIVERS:
        del cluster.processes[node]
    cluster.cut_power()
    cluster.accept_loss()
    first, second, unmounted = (cluster.dir / name for name in (*ARCHIVERS, "mount-point"))
    unmounted.mkdir()
    if cluster.run("restore", first, unmounted, "--keep-existing").returncode:
        cluster.must("restore", first, second, "--keep-existing")
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the synced sword is now {value!r}")
