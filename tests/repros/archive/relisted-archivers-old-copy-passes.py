#!/usr/bin/env python3
# Marks: test
"""A restore that may lack synced writes needs --allow-older (docs/archive.md, "After a loss").

An archiver is dropped, and a write is synced to the other. The operator then lists only the first again, but
the power fails before it has started. Its old copy must be refused. In the control it is not listed again.
"""

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate, verdict

isolate()
FIRST, SECOND = ARCHIVERS.values()

with Archived(shards=2) as cluster:
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "nothing", "--sync")
    cluster.kill("archiver-0")
    cluster.must("archive", "--to", SECOND, "--prefix", "inventory:")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    if not CONTROL:
        cluster.run("archive", to=FIRST, prefix="inventory:", timeout_s=2)
    cluster.kill(*ARCHIVERS)
    for node in ARCHIVERS:
        del cluster.processes[node]
    cluster.cut_power()
    cluster.accept_loss()
    if cluster.run("restore", cluster.dir / "archiver-0", "--keep-existing").returncode:
        cluster.must(
            "restore", *(cluster.dir / node for node in ARCHIVERS), "--keep-existing", "--allow-older"
        )
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the synced sword is now {value!r}")
