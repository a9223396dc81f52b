#!/usr/bin/env python3
# Marks: test
"""Lost keys "take no writes, so no application can start a player again from nothing" (docs/backup.md).

A purse is filled with a request id, and backed up. Its prefix is then dropped while the archivers are out,
and the power fails. The operator restores the archive and then the backup. In between, a game gives a new
purse to a player who has none. In the control the purse is filled with no request id.
"""

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:", "gems:")
    backup = cluster.dir / "monday.backup"
    cluster.must("incr", "gems:ann", 100, "--sync", *([] if CONTROL else ["--request-id", "order-1182"]))
    cluster.must("backup", backup)
    cluster.kill(*ARCHIVERS)
    cluster.run("archive", *(f"--to={a}" for a in ARCHIVERS.values()), "--prefix=inventory:", timeout_s=3)
    cluster.cut_power()
    cluster.accept_loss()
    cluster.run("restore", *ARCHIVERS.values(), "--keep-existing")
    between = cluster.run("get", "gems:ann")
    cluster.run("put", "gems:ann", 0, "--if-absent")
    cluster.run("restore", backup, *beside())
    gems = cluster.run("get", "gems:ann").stdout.decode()
verdict(gems == "100", f"100 gems are now {gems}; in between, get said {between.stdout + between.stderr}")
