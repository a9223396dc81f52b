#!/usr/bin/env python3
# Marks: open
"""The restore after a loss of some keys lists every key that goes back, also a large collection.

Promises: P135, P38, docs/recovery.md. Each of 24 guilds has a large set. After the backup each gives an item
to a player with SMOVE, and grows. Two servers that hold only blocks crash, and the operator follows the
manual, with --allow-torn only if the restore asks for it. A set whose head survives but lacks a page goes
back to the backup. In the control the sets stay small.
"""

import os
import sys

from lib.archived import Archived
from lib.harness import CONTROL, Resp, isolate, verdict

isolate()
GUILDS = range(24)
with Archived(shards=2) as cluster:
    store, backup = Resp(cluster.gateway()), cluster.dir / "monday.backup"
    store.all(("SADD", f"guild:{n}", "sword", "flag") for n in GUILDS)
    store.all(("SADD", f"player:{n}", "stick") for n in GUILDS)
    cluster.must("backup", backup)
    assert store.all(("SMOVE", f"guild:{n}", f"player:{n}", "sword") for n in GUILDS) == [1] * 24
    for n in GUILDS:  # Heads and pages come to lie in several segments.
        store("SADD", f"guild:{n}", *(os.urandom(100) for _ in range(3 if CONTROL else 4000)))
        cluster.fill(f"filler:{n}:", 4000, 1000)
        store.all([("SADD", f"guild:{n // 2}", n), ("SADD", f"player:{n // 2}", n)])
    cluster.lose_blocks()
    words = ["restore", backup, "--keep-existing", "--without-archive"]
    done = cluster.run(*words)
    if refused := b"--allow-torn" in done.stderr:
        done = cluster.run(*words, "--allow-torn")
    if done.returncode:
        sys.exit(f"the restore failed: {done.stderr}")
    said = done.stdout.decode().splitlines()
    listed = {line.rpartition(" ")[2] for line in said if "torn" in line}
    store = Resp(cluster.gateway())
    untold = [
        store.all(("SISMEMBER", key, "sword") for key in keys).count(1)
        for keys in ({f"guild:{n}", f"player:{n}"} for n in GUILDS)
        if not listed & keys
    ]
verdict(
    set(untold) <= {1},
    f"the restore {'asked' if refused else 'did not ask'} for --allow-torn, listed {len(listed)} keys and"
    f" said {[line for line in said if 'collections' in line]}; of the swords that it did not list,"
    f" {untold.count(2)} have two owners and {untold.count(0)} none",
)
