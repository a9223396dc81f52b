#!/usr/bin/env python3
"""After a power cut, accept-loss and restore bring the cluster back, also if a server had died long before
and is still listed.

Promises O40 and O47. One machine of seven goes dark, and the cluster becomes whole without it. The
control then runs remove-server. Later the power fails, and every machine that was up comes back, etcd
with its disk.

On 7f6d071, a member that the view already has as down still counts as silent
(src/upkeep/witnesses.cpp:17, :135), so no keeper takes a shard (:161) until a loss is accepted, and
accept-loss and remove-server first need a view from the servers (src/cli/admin_commands.cpp:93,
src/cli/server_commands.cpp:95).
"""

import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import census, must, summary, tally

isolate()
KEYS, SIZE = 5000, 500
with ByHand(servers=7, shards=2, apart=True) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    dark = cluster.servers[-1]
    ip("link set eth0 down", inside=cluster.inside[dark])
    cluster.kill(dark)
    cluster.wait_whole()
    if CONTROL:
        until(
            lambda: cluster.run("remove-server", cluster.addresses[dark]).returncode == 0, 20, "remove-server"
        )
    print(summary(cluster))
    must(cluster, "backup", cluster.dir / "backup")
    cluster.kill(*(nodes := cluster.servers[:-1] + cluster.etcds + cluster.keepers))
    for node in nodes:
        cluster.boot(node)
    time.sleep(15)
    print((cluster.dir / "keeper-0.log").read_text().splitlines()[-1])
    for words in (
        ["accept-loss", "--yes", "--timeout-s", 20],
        ["remove-server", cluster.addresses[dark]],
        ["recover-etcd", "--force"],
        ["accept-loss", "--yes"],
    ):
        done = cluster.run(*words)
        print(
            f"{words[0]} exits {done.returncode}:",
            (done.stdout + done.stderr).decode().strip().splitlines()[-1],
        )
        if done.returncode == 0 and words[0] == "accept-loss":
            break
    else:
        verdict(
            False,
            (
                "no command brings the cluster back, although every machine that was up before the power cut"
                " is up again"
            ),
        )
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
    read = census(cluster, "get", "k", KEYS, SIZE)
verdict(set(read) == {"="}, f"after the restore: {tally(read)}")
