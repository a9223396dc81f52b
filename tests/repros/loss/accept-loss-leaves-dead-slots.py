#!/usr/bin/env python3
"""Keys that accept-loss has made absent stay absent and can be written, also after a failover, and also if
keepers were restarted while it ran.

Promises O30 ("absent for good"), O23 ("keepers can be restarted at any time") and O33. Two servers
crash, and the runbook is followed. While accept-loss runs, and status says that no keeper is reporting,
the operator restarts keepers, which the control leaves out. The cluster is then whole and scrubbed, and
its homes restart one at a time. On 7f6d071, src/upkeep/losses.cpp:39 empties the live slot a round trip
before the checkpoints. The next keeper passes over that slot (src/upkeep/losses.cpp:150) and erases the
segment (:165) at which the checkpoint still points. After the next failover the key answers "lost" to
gets, puts and deletes for good, every backup fails, and neither status, scrub nor accept-loss finds
anything.
"""

import signal
import subprocess
import sys
import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census, lose_two_holders_of_blocks, must, start_again, summary, tally

isolate()
KEYS, SIZE = 200_000, 200
with Cluster(servers=6, memory="512MiB", shards=8, fold_age_ms=200) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    time.sleep(1.5)
    lose_two_holders_of_blocks(cluster)
    accept = cluster.spawn(
        *cluster.command("accept-loss", yes=True, timeout_s=60),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    restarts = 0
    while not CONTROL and restarts < 8 and (time.sleep(0.5) or accept.poll() is None):
        start_again(cluster, cluster.signal(f"keeper-{restarts % 2}", signal.SIGTERM))
        restarts += 1
    if accept.wait():
        sys.exit("accept-loss did not end")
    must(cluster, "wait", timeout_s=20), must(cluster, "scrub", timeout_s=20)
    print(
        f"after accept-loss, with {restarts} restarts of a keeper:",
        tally(before := census(cluster, "get", "k", KEYS, SIZE)),
    )

    for home in {shard["home"] for shard in cluster.status()["shards"]}:
        must(cluster, "ok-to-stop", home, wait=True, timeout_s=20)
        start_again(cluster, cluster.signal(cluster.node_at(home)))
        cluster.wait_whole()
    after = census(cluster, "get", "k", KEYS, SIZE)
    print(summary(cluster))
    key = "k%d" % max(after.find("l"), 0)
    codes = {}
    for words in (
        ["scrub"],
        ["accept-loss", "--yes"],
        ["put", key, "new"],
        ["del", key],
        ["backup", cluster.dir / "backup"],
    ):
        codes[words[0]] = (done := cluster.run(*words)).returncode
        print(f"{words[0]} exits {done.returncode}:", *(done.stdout + done.stderr).decode().splitlines()[-1:])
verdict(
    after == before and not codes["backup"],
    f"after the homes have restarted: {tally(after)}; a backup {'fails' if codes['backup'] else 'works'}",
)
