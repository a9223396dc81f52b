#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and the archive bring back the keys of both (docs/archive.md, "After a loss").

etcd and the backup are both older than the archive, and the archivers run. The operator restores the backup
as if there were no archive, and kills that after its first keys. She then restores the archive and the
backup. In the control nothing is killed. With --key, the first restore is of one chosen key.
"""

import signal
import sys
import time

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, until, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(100_000)]
BATCHES = [KEYS[at : at + 1000] for at in range(0, len(KEYS), 1000)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        for keys in BATCHES:
            client.multi_put(dict.fromkeys(keys, "nothing"))
        cluster.must("backup", backup)
        put_etcd_back = cluster.copy_disk("etcd-0")
        until(lambda: cluster.run("archive").returncode == 0, 60, "etcd is back")
        cluster.archive("inventory:")
        for keys in BATCHES:
            client.multi_put(dict.fromkeys(keys, "sword"))
        client.sync("", all_keys=True)
    cluster.cut_power(put_etcd_back)
    cluster.await_log("lists no archiver")
    cluster.accept_loss()
    if "--key" in sys.argv:
        cluster.run("restore", backup, "--keep-existing", "--key", KEYS[0])
    elif not CONTROL:
        first_try = cluster.start("restore", backup, "--keep-existing", "--without-archive", "--threads", 1)
        while cluster.status()["keys"] < 2000 and first_try.poll() is None:
            for number, seconds in (signal.SIGCONT, 0.02), (signal.SIGSTOP, 0.3):
                first_try.send_signal(number)
                time.sleep(seconds)
        first_try.kill()
        if first_try.wait() == 0:
            sys.exit("the restore was too quick")
    cluster.restore_both(backup, archive_first=True)
    with cluster.client() as client:
        old = sum(value != b"sword" for keys in BATCHES for value in client.multi_get(keys))
verdict(old == 0, f"{old} of {len(KEYS)} synced keys are old")
