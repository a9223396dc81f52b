#!/usr/bin/env python3
"""While accept-loss runs, puts of keys that were never lost go on.

Promises C20 ("other keys work"), C14 and O30. Two servers crash under a small load of new keys, which
goes on working. The operator then runs `accept-loss --yes`; the control does not. On 7f6d071,
src/upkeep/losses.cpp:144 walks the whole index in one job, with a dozen round trips in a row for each
unreadable key (:153, :160), so a shard does a few thousand keys a second. Meanwhile
src/upkeep/chores.cpp:106 lets nothing fold, the log fills, and every write of the shard fails. No
report is written either, so status says that no keeper is reporting.
"""

import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import census, lose_two_holders_of_blocks, summary

isolate()
KEYS, SIZE = 400_000, 300
with Cluster(servers=6, memory="512MiB", shards=1, fold_age_ms=200) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    time.sleep(1.5)
    lose_two_holders_of_blocks(cluster)

    # A few may share a fingerprint with a lost key.
    def works():
        return census(cluster, "put", "match", 200, 4000, 1000).count("=") > 190

    until(works, 20, "puts of other keys work before accept-loss")
    accept = (
        None
        if CONTROL
        else cluster.spawn(
            *cluster.command("accept-loss", yes=True), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
    )
    began = worked = time.monotonic()
    longest = 0
    while time.monotonic() - began < 30:
        good = works()
        longest = max(longest, time.monotonic() - worked)
        worked = time.monotonic() if good else worked
        time.sleep(0.1)
    print(summary(cluster, 6))
    state = (
        ""
        if CONTROL
        else (
            ", and accept-loss is still running after 30 s"
            if accept.poll() is None
            else ", and accept-loss has ended"
        )
    )
verdict(longest < 10, f"puts of keys that were never lost failed for {longest:.1f} s on end{state}")
