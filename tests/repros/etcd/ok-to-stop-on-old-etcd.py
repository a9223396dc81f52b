#!/usr/bin/env python3
"""When ok-to-stop says yes, stopping that server is followed by normal service within 10 s, also if etcd
has been put back to an old copy.

Promises O22 ("etcd and a keeper are there for the next" failover), O42 and B5. etcd is restored from a
copy that is one failover old, under running keepers. In the control the copy is current. On 7f6d071, a
keeper compares only the spec's serial with etcd (src/upkeep/keeper.cpp:136), and after an absence
checks its own view, not etcd's, against the servers (src/upkeep/tenure.cpp:69). So nothing marks etcd:
status, /health and src/cli/status_commands.cpp:77 say that all is well for as long as no view has to
change. The next failover then does not come until someone runs recover-etcd.
"""

import contextlib
import shutil
import time
import urllib.request

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, summary, tally

isolate()
KEYS, SIZE = 2000, 500
with ByHand(servers=6, shards=2) as cluster:

    def restart_etcd(source, target):
        cluster.kill("etcd-0")
        shutil.rmtree(cluster.dir / target, ignore_errors=True), shutil.copytree(
            cluster.dir / source, cluster.dir / target
        )
        cluster.boot("etcd-0"), time.sleep(4)

    def restart_home():
        answer = cluster.run("ok-to-stop", home := cluster.home())
        if answer.returncode:
            verdict(True, answer.stdout.decode().strip())
        print(answer.stdout.decode().strip())
        cluster.kill(node := cluster.node_at(home)), cluster.boot(node)

    census(cluster, "put", "k", KEYS, SIZE)
    restart_etcd("etcd-0", "copy")
    restart_home(), cluster.wait_whole(), must(cluster, "wait", timeout_s=20)
    restart_etcd(*(("etcd-0", "copy") if CONTROL else ("copy", "etcd-0")))
    time.sleep(8)
    print(summary(cluster, 6))
    with contextlib.suppress(OSError):
        print(
            "/health:",
            [
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://{cluster.ips[k]}:7101/health")
                .status
                for k in cluster.keepers
            ],
        )
    restart_home()
    time.sleep(10)
    read = census(cluster, "get", "k", KEYS, SIZE, 5000)
    print(summary(cluster, 6))
verdict(set(read) == {"="}, f"gets from 10 to 15 s after the restart: {tally(read)}")
