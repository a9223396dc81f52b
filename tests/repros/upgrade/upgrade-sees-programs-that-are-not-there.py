#!/usr/bin/env python3
# Marks: open
"""`tessera upgrade --check` names old programs only if there are some, also when two such commands run at
once.

The cluster was created by 0.4.0, and its keepers are new. In the control the commands run one after the
other.
"""

import subprocess

from lib import harness
from lib.byhand import ByHand
from lib.earlier import programs_of
from lib.harness import CONTROL, isolate, verdict
from lib.upgrade import roll

OLD, NEW = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN"), harness.BIN

isolate()
harness.BIN = OLD
with ByHand(shards=2) as cluster:
    roll(cluster, NEW, *cluster.keepers)
    cluster.run("upgrade", "--check").check_returncode()
    checks = []
    for _ in range(2):
        checks.append(cluster.start("upgrade", "--check", stdout=subprocess.PIPE))
        if CONTROL:
            checks[-1].wait()
    said = [check.communicate()[0].decode().splitlines()[:2] for check in checks]
verdict(
    not any(check.returncode for check in checks),
    f"they exited with {[c.returncode for c in checks]}: {said[0]}",
)
