#!/usr/bin/env python3
"""No key that the backup has is absent after its restore, also if etcd loses its data (docs/backup.md).

After a cold start the archived keys serve. The operator restores one part of two, etcd loses everything, and
`recover-etcd` refills it. The operator runs `restore --finish`, and heeds a refusal. In the control etcd
keeps its data.
"""

import shutil

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, until, verdict

tessera = isolate_with_package()
KEYS = [f"profile:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys, backup = "backup", cluster.dir / "monday.backup"
    cluster.archive("inventory:")
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(KEYS, "saved"))
    cluster.must("backup", backup)
    cluster.archive("inventory:")
    cluster.cut_power()
    cluster.await_cold_start()
    cluster.restore_parts(backup, copies=[], parts=["1/2"])
    if not CONTROL:
        cluster.kill("etcd-0")
        shutil.rmtree(cluster.dir / "etcd-0")
        cluster.boot("etcd-0")
        until(lambda: cluster.run("recover-etcd").returncode == 0, 60, "recover-etcd")
    if b"--keep-existing" in cluster.run("restore", "--finish").stderr:
        cluster.restore_parts(backup, copies=[], parts=["2/2"])
        cluster.must("restore", "--finish", *["--without-backup"] * (not CONTROL))
    with cluster.client() as client:
        absent = client.multi_get(KEYS).count(None)
verdict(absent == 0, f"{absent} of {len(KEYS)} backed-up keys are absent")
