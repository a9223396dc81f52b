#!/usr/bin/env python3
# Marks: test
"""The restore after a loss of some keys leaves each transaction whole or not at all, or refuses and names it.

Items: L57, P38 and P135. Ann has 2,000 swords at the backup. Each then goes to Bo in a transaction. Two
servers that hold only blocks crash, and the operator follows docs/recovery.md, with no --allow-torn. There is
no archive. Each sword must then have exactly one owner. In the control the backup is taken after the trades.
"""

import os
from collections import Counter

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
SWORDS, PADDING = range(2000), os.urandom(1000)
with Archived(shards=2) as cluster:
    with cluster.client() as client:
        client.multi_put(
            {f"{who}:{n}": has + PADDING for n in SWORDS for who, has in (("ann", b"1"), ("bo", b"0"))}
        )
        if not CONTROL:
            cluster.must("backup", cluster.dir / "monday.backup")
        for n in SWORDS:
            assert client.commit(
                [tessera.Step.put(f"ann:{n}", b"0" + PADDING), tessera.Step.put(f"bo:{n}", b"1" + PADDING)]
            )
        if CONTROL:
            cluster.must("backup", cluster.dir / "monday.backup")
    cluster.lose_blocks()
    done = cluster.run("restore", cluster.dir / "monday.backup", "--keep-existing", "--without-archive")
    said = (done.stdout + done.stderr).decode().strip()
    if done.returncode:
        verdict("transaction" in said, f"the restore refuses: {said}")
    with cluster.client() as client:
        owners = Counter(
            sum(value[:1] == b"1" for value in client.multi_get([f"ann:{n}", f"bo:{n}"])) for n in SWORDS
        )
verdict(
    set(owners) == {1},
    f"of 2,000 swords, {owners[2]} have two owners and {owners[0]} none; the restore said {said!r}",
)
