#!/usr/bin/env python3
# Marks: test
"""A command that says "nothing was changed" has changed nothing.

A loss awaits the archive. A `tessera archive` that drops a prefix and has `--other-keys absent` is refused.
The archive is then restored alone, and a key of the backup must still answer "lost". The control leaves the
refused command out.
"""

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:", "order:")
    cluster.must("put", "profile:ann", "level 50")
    cluster.must("backup", cluster.dir / "monday.backup")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    for node in ARCHIVERS:
        cluster.kill(node)
        del cluster.processes[node]
    cluster.cut_power()
    cluster.accept_loss()
    if not CONTROL:
        cluster.other_keys = "absent"
        refused = cluster.run("archive", *(f"--to={a}" for a in ARCHIVERS.values()), "--prefix=inventory:")
        assert b"nothing was changed" in refused.stderr, refused
    cluster.must("restore", *(cluster.dir / node for node in ARCHIVERS), "--keep-existing")
    code = cluster.run("get", "profile:ann").returncode
verdict(code != 1, f"a get of a backed-up key exited with {code}, where 1 means absent")
