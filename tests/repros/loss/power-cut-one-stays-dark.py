#!/usr/bin/env python3
"""After a power cut, accept-loss and restore bring the cluster back, also if one of its six machines does
not boot again.

Promises O40, O30 and O47. Everything loses power; etcd keeps its disk. Five servers of six, which is
k+m, come back, and so do etcd and the keepers. The sixth stays silent, except in the control. On
7f6d071, no keeper takes a shard while a server is silent and the others have forgotten it
(src/upkeep/witnesses.cpp:161), until a loss is accepted (:151). So no server is given a view. But
accept-loss and remove-server first read the status from the servers (src/cli/admin_commands.cpp:93,
src/cli/server_commands.cpp:95), and fail. Each side waits for the other.
"""

import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, tally

isolate()
KEYS, SIZE = 5000, 500
with ByHand(servers=6, shards=2, apart=True) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    must(cluster, "backup", cluster.dir / "backup")
    nodes = cluster.servers + cluster.etcds + cluster.keepers
    cluster.kill(*nodes)
    dark = None if CONTROL else cluster.servers[-1]
    if dark:
        ip("link set eth0 down", inside=cluster.inside[dark])
    for node in nodes:
        if node != dark:
            cluster.boot(node)
    time.sleep(12)
    print((cluster.dir / "keeper-0.log").read_text().splitlines()[-1])
    others = [
        ["remove-server", cluster.addresses[cluster.servers[-1]]],
        ["recover-etcd", "--force"],
        ["create"],
        ["accept-loss", "--yes"],
    ]
    for words in [["accept-loss", "--yes", "--timeout-s", 20], *others]:
        done = cluster.run(*words)
        print(
            f"{words[0]} exits {done.returncode}:",
            (done.stdout + done.stderr).decode().strip().splitlines()[-1],
        )
        if done.returncode == 0:
            break
    else:
        verdict(
            False, "no command brings the cluster back, with five of six servers, etcd and both keepers up"
        )
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
    read = census(cluster, "get", "k", KEYS, SIZE)
verdict(set(read) == {"="}, f"after the restore: {tally(read)}")
