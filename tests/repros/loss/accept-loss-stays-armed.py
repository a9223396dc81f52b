#!/usr/bin/env python3
"""An accept-loss that found no keeper, and whose servers have since returned, deletes nothing at a later
brief outage of other servers.

Promises O30 ("exactly those keys") and C21. No keeper runs, and two holders of blocks are paused.
`accept-loss --yes` lists some segments, waits, and gives up with exit code 3 (the control leaves the
command out). Both servers wake. Status shows no loss and nothing pending, and
`accept-loss` says that nothing is lost. Later the home and its standby are paused for 4 s, during which
the keepers start. With --blocks, two holders of blocks are paused instead.

On 7f6d071, the command leaves only a raised count in etcd (src/cli/admin_commands.cpp:102), which never
lapses and cannot be seen or taken back. It waives the new keeper's need for witnesses
(src/upkeep/witnesses.cpp:152), and src/upkeep/worker.cpp:77 then gives up the whole index.
"""

import os
import signal
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, holders_of_blocks, must, summary, tally

isolate()
KEYS, SIZE = 20_000, 1000
with ByHand(servers=5, shards=1, fold_age_ms=200) as cluster:

    def send(number, nodes):
        return [os.kill(cluster.pids[node], number) for node in nodes]

    cluster.load("put", "k", KEYS, SIZE)
    time.sleep(2)
    shard, holders = cluster.status()["shards"][0], holders_of_blocks(cluster)[:2]
    copies = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])]
    later = holders_of_blocks(cluster)[1:3] if "--blocks" in sys.argv else copies
    cluster.kill(*cluster.keepers)
    send(signal.SIGSTOP, holders)
    if not CONTROL:
        done = cluster.run("accept-loss", yes=True, timeout_s=3)
        print(
            done.stdout.decode().strip(), f"\nexit {done.returncode}:", done.stderr.decode().splitlines()[-1]
        )
    send(signal.SIGCONT, holders)
    time.sleep(5)
    print(summary(cluster), "\naccept-loss says:", cluster.run("accept-loss").stderr.decode().strip())
    if cluster.status()["can_lose"] < 1:
        sys.exit("the servers did not return")
    send(signal.SIGSTOP, later)
    for keeper in cluster.keepers:
        cluster.boot(keeper)
    time.sleep(4)
    send(signal.SIGCONT, later)
    must(cluster, "wait", timeout_s=30)
    after = census(cluster, "get", "k", KEYS, SIZE)
verdict(set(after) == {"="}, f"after the later pause of 4 s: {tally(after)}")
