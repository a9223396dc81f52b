#!/usr/bin/env python3
# Marks: open
"""`restore --at` gives a key no value that was written after that time (docs/archive.md).

The keeper stalls for 1.5 s now and then, which costs it no shard. A pass that it had begun bears the time of
its start, and holds what it reads after the stall. The control has no stall.
"""

import os
import signal
import sys
import threading
import time
from datetime import datetime, timezone

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

STALL_S = 1.5


class Retaining(Archived):
    def command(self, *words, **flags):
        return super().command(*words, **flags) + ["--retain-hours=1"] * (words[0] == "archiver")


def play():
    """Each value is the time just before its put began."""
    client = cluster.client()
    while not ended.wait(0.005):
        client.put("gold:ann", repr(time.time()))


isolate_with_package()
with Retaining(shards=4, keepers=1, memory="512MiB") as cluster:
    cluster.archive("gold:")
    ended, times = threading.Event(), []
    (player := threading.Thread(target=play)).start()
    time.sleep(3)
    for _ in range(25):
        times.append(time.time() + 0.1)
        if not CONTROL:
            # A hitch of the home makes it likely that the stall falls within a pass.
            for node in cluster.servers:
                os.kill(cluster.pids[node], signal.SIGSTOP)
            time.sleep(0.06)
            os.kill(cluster.pids["keeper-0"], signal.SIGSTOP)
            for node in cluster.servers:
                os.kill(cluster.pids[node], signal.SIGCONT)
            time.sleep(STALL_S)
            os.kill(cluster.pids["keeper-0"], signal.SIGCONT)
        time.sleep(0.7)
    ended.set(), player.join()
    client, leads = cluster.client(), []
    for then in times:
        at = f"{datetime.fromtimestamp(then, timezone.utc):%Y-%m-%dT%H:%M:%S.%f}"[:-3] + "Z"
        if (
            cluster.run(
                "restore", *ARCHIVERS.values(), "--at", at, "--key=gold:ann", "--overwrite"
            ).returncode
            == 0
        ):
            leads.append(float(client.get("gold:ann")) - then)
    if not leads:
        sys.exit("every restore was refused")
late = [lead for lead in leads if lead > 0.5]
verdict(
    not late,
    f"{len(late)} of {len(leads)} restores gave a value that was written over 0.5 s after the time asked for;"
    f" the latest by {max(leads):.2f} s",
)
