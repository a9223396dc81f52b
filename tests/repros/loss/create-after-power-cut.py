#!/usr/bin/env python3
"""After a power cut in which etcd has lost its data too, `create` and `restore` bring the cluster back,
also if the keepers' machines kept running.

Promises O40 and O23 ("keepers hold no state"). The steps are those of docs/backup.md. In the control
the keepers lose power as well. On 7f6d071, a keeper goes on with the spec that it remembers, and marks
each empty server as the old cluster's (src/upkeep/tenure.cpp:334). src/upkeep/admin.cpp:88 then refuses
`create`, while recover-etcd, accept-loss and status find no cluster. Restarting the servers only has
them marked again, and restarting the keepers leaves the marks.
"""

import shutil
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, tally

isolate()
KEYS, SIZE = 5000, 500
with ByHand(servers=6, shards=2) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    must(cluster, "backup", cluster.dir / "backup")
    dark = cluster.servers + cluster.etcds + (cluster.keepers if CONTROL else [])
    cluster.kill(*dark)
    shutil.rmtree(cluster.dir / "etcd-0")
    time.sleep(2)
    for node in dark:
        cluster.boot(node)
    time.sleep(4)
    for words in ["create"], ["recover-etcd", "--force"], ["accept-loss", "--yes"]:
        done = cluster.run(*words)
        print(f"{words[0]} exits {done.returncode}:", (done.stdout + done.stderr).decode().strip())
        if done.returncode == 0:
            break
    else:
        verdict(False, "no command brings the cluster back")
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
    read = census(cluster, "get", "k", KEYS, SIZE)
verdict(set(read) == {"="}, f"after the restore: {tally(read)}")
