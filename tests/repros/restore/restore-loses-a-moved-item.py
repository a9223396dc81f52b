#!/usr/bin/env python3
# Marks: test
"""The restore after a loss of some keys leaves each transaction whole, or refuses and lists one of its keys.

Promises: P135, P38, docs/recovery.md. Ann has 2,000 swords at the backup. Each then goes to Bo in a
transaction that deletes her key and creates his. Two servers that hold only blocks crash, and the operator
follows the manual, with --allow-torn only if the restore asks for it. With `--profiles` the backup has other
keys too, so that it does ask. In the control Bo's keys exist at the backup, and are empty.
"""

import os
import sys

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
SWORDS, SWORD = range(2000), os.urandom(1000)
with Archived(shards=2) as cluster:
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put({f"ann:{n}": SWORD for n in SWORDS})
        if CONTROL:
            client.multi_put({f"bo:{n}": b"" for n in SWORDS})
        if "--profiles" in sys.argv:
            client.multi_put({f"profile:{n}": SWORD for n in SWORDS})
        cluster.must("backup", backup)
        for n in SWORDS:
            assert client.commit([tessera.Step.put(f"bo:{n}", SWORD), tessera.Step.delete(f"ann:{n}")])
    cluster.lose_blocks()
    words = ["restore", backup, "--keep-existing", "--without-archive"]
    done = cluster.run(*words)
    if refused := b"--allow-torn" in done.stderr:
        done = cluster.run(*words, "--allow-torn")
    done.check_returncode()
    listed = {line.rpartition(" ")[2] for line in done.stdout.decode().splitlines() if "torn" in line}
    with cluster.client() as client:
        owners = {n: client.multi_get([f"ann:{n}", f"bo:{n}"]).count(SWORD) for n in SWORDS}
    untold = [count for n, count in owners.items() if not listed & {f"ann:{n}", f"bo:{n}"}]
verdict(
    set(untold) <= {1},
    f"the restore {'asked' if refused else 'did not ask'} for --allow-torn, and listed {len(listed)} keys; of"
    f" the swords that it did not list, {untold.count(0)} have no owner and {untold.count(2)} have two",
)
