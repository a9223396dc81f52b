#!/usr/bin/env python3
# Marks: open
"""After a loss, a backup and the archive bring back the keys of both (docs/archive.md, "After a loss").

etcd and the backup are both older than the archive, and the archivers run. The backup's restore is killed
after its first keys. The operator restores the archive, the backup, and the archive again if it was refused.
In the control nothing is killed. With --key, the first restore is of one chosen key.
"""

import signal
import sys
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, until, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(100_000)]
BATCHES = [KEYS[at : at + 1000] for at in range(0, len(KEYS), 1000)]
REFILL = "restore", *ARCHIVERS.values(), "--keep-existing"

with Archived(shards=2) as cluster:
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
        cluster.must("restore", backup, "--keep-existing", "--key", KEYS[0])
    elif not CONTROL:
        first_try = cluster.start("restore", backup, "--keep-existing", "--threads", 1)
        while cluster.status()["keys"] < 2000 and first_try.poll() is None:
            for number, seconds in (signal.SIGCONT, 0.02), (signal.SIGSTOP, 0.3):
                first_try.send_signal(number)
                time.sleep(seconds)
        first_try.kill()
        if first_try.wait() == 0:
            sys.exit("the restore was too quick")
    is_refused = cluster.run(*REFILL).returncode
    cluster.must("restore", backup, "--keep-existing")
    if is_refused:
        cluster.must(*REFILL)
    with cluster.client() as client:
        old = sum(value != b"sword" for keys in BATCHES for value in client.multi_get(keys))
verdict(old == 0, f"{old} of {len(KEYS)} synced keys are old")
