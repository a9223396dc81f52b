#!/usr/bin/env python3
# Marks: test
"""No key that the backup has is absent after its restore, also if a part was forgotten (docs/backup.md).

After a cold start the archived keys serve. The operator restores one part of two, runs `restore --finish`,
and heeds a refusal that names the other. The control restores both at once.
"""

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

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
    cluster.restore_parts(backup, copies=[], parts=["1/2", "2/2"] if CONTROL else ["1/2"])
    if b"lacks part 2/2" in cluster.run("restore", "--finish").stderr:
        cluster.restore_parts(backup, copies=[], parts=["2/2"])
        cluster.must("restore", "--finish")
    with cluster.client() as client:
        absent = client.multi_get(KEYS).count(None)
verdict(absent == 0, f"{absent} of {len(KEYS)} backed-up keys are absent")
