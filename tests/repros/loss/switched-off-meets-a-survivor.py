#!/usr/bin/env python3
"""After a power cut that one server has survived and some have not returned from, `accept-loss` ends.

Of five servers, the home keeps its power, three restart and one stays dark. etcd restarts with its own disk.
Keepers cannot mark the view as unproven until `--switched-off` gives them a quorum. A command that ends by
itself and asks to be run again passes too. The control leaves etcd running.
"""

import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, tally

isolate()
KEYS, SIZE = 1000, 100
with ByHand(servers=5, code="2+1", shards=2, apart=True) as cluster:
    cluster.has_backup = True
    census(cluster, "put", "k", KEYS, SIZE)
    must(cluster, "backup", cluster.dir / "backup")
    home = cluster.node_at(cluster.home())
    *restarted, dark = [server for server in cluster.servers if server != home]
    ip(f"link set {dark} down")
    nodes = restarted + cluster.keepers + ([] if CONTROL else cluster.etcds)
    cluster.kill(dark, *nodes)
    for node in nodes:
        cluster.boot(node)
    time.sleep(20)
    for _ in range(2):
        done = cluster.run("accept-loss", yes=True, switched_off=True, timeout_s=30)
        if b"stopped waiting" in done.stderr:
            verdict(
                False, f"accept-loss has not ended in 30 s. It listed: {done.stdout.decode().splitlines()[1]}"
            )
        if done.returncode == 0 and b"More has become unreadable" not in done.stderr:
            break
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
    read = census(cluster, "get", "k", KEYS, SIZE)
verdict(set(read) == {"="}, f"after the restore: {tally(read)}")
