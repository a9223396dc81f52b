#!/usr/bin/env python3
"""A restore takes no other cluster's archive in place of a newer backup (docs/archive.md, "After a loss").

A cluster is made anew from a backup and the archive, and nobody runs `tessera archive` again. Players go on,
a backup is taken, and blocks are lost. The operator runs the same command as the last time, with the new
backup. The control names no archive.
"""

from lib.archived import Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(200)]
PAD = b"." * 40_000

with Archived(servers=5, shards=1) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    monday, friday = cluster.dir / "monday.backup", cluster.dir / "friday.backup"
    cluster.must("backup", monday)
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(KEYS[:100], "stick"))
        client.sync("", all_keys=True)
    cluster.lose_etcd_too()
    cluster.must("restore", monday, *beside())
    with cluster.client() as client:
        for key in KEYS:
            client.put(key, b"sword" + PAD)
    cluster.must("backup", friday)
    cluster.lose_blocks()
    done = cluster.run("restore", friday, *(["--keep-existing"] if CONTROL else beside()))
    print(done.returncode, done.stdout.decode(), done.stderr.decode()[-400:])
    if done.returncode:
        cluster.must("restore", friday, "--keep-existing")
    with cluster.client() as client:
        values = [(client.get(key) or b"")[:5] for key in KEYS]
old, absent = values.count(b"stick"), values.count(b"")
verdict(old + absent == 0, f"of {len(KEYS)} keys of the named backup, {old} are older and {absent} absent")
