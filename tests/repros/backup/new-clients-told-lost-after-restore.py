#!/usr/bin/env python3
"""A client that opens after a restore has finished reads the restored keys, also if a shard moved meanwhile.

See docs/backup.md (keys answer "lost" until the restore has finished). The cluster loses power. The operator
accepts the loss, adds a second group, and restores. The control adds it after the restore. Status says
"serving, whole". The servers that a shard has left keep its last view, which awaits a restore. A new client
may open with that view, and once asked just one of its members, and no quorum. That one may have the same
stale view.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import census, must, start_again, summary

isolate()
Cluster.has_backup = True
with Cluster(servers=3, code="2+1", shards=2, memory="512MiB") as cluster:
    census(cluster, "put", "k", 100, 100)
    must(cluster, "backup", cluster.dir / "backup", threads=1)
    group = [server["address"] for server in cluster.status()["servers"]]
    for node in [cluster.signal(cluster.node_at(address)) for address in group]:
        start_again(cluster, node)
    until(lambda: all(server["joined"] for server in cluster.status()["servers"]), 20, "the servers join")
    must(cluster, "accept-loss", yes=True, timeout_s=30)
    spares = [cluster.extra_server(memory="512MiB")[1] for _ in range(3)]
    steps = [
        ["add-server", *spares, "--group", 1],
        ["restore", cluster.dir / "backup", "--keep-existing", "--without-archive"],
    ]
    for words in reversed(steps) if CONTROL else steps:
        must(cluster, *words)
    must(cluster, "wait", timeout_s=20)
    time.sleep(10)
    print(summary(cluster))
    gets = [cluster.run("get", f"k{n}") for n in range(100)]
    print({get.stderr.decode().strip() for get in gets if get.returncode})
failed = sum(get.returncode != 0 for get in gets)
verdict(not failed, f"{failed} of 100 runs of `tessera get` fail, 10 s after the restore")
