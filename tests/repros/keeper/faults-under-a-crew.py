#!/usr/bin/env python3
# Marks: quiet
"""No write is lost when servers and keepers fail while a busy shard's hands move its records.

Only real processes show the hands as threads. The load checks every acknowledged write at its end.
"""

import os
import signal
import time
from pathlib import Path

from lib.harness import Cluster, isolate, until, verdict

isolate()
with Cluster(memory="512MiB", shards=1, servers=8, keepers=2) as cluster:

    def threads() -> dict[str, int]:
        keepers = (name for name in cluster.pids if name.startswith("keeper"))
        return {name: len(list(Path(f"/proc/{cluster.pids[name]}/task").iterdir())) for name in keepers}

    at_rest = min(threads().values())

    def keeper_with_a_crew() -> str:
        time.sleep(2)
        return str(
            until(lambda: [n for n, t in threads().items() if t > at_rest + 5], 20, "a crew is hired")[0]
        )

    load = cluster.start_bench(
        keys=400_000, reads=0.1, zipf=0, clients=4, shape="closed", in_flight=512, seconds=30
    )
    until(lambda: cluster.status()["cleaned_bytes"], 60, "cleaning begins")
    paused = cluster.pids[keeper_with_a_crew()]
    os.kill(paused, signal.SIGSTOP)
    time.sleep(5)
    os.kill(paused, signal.SIGCONT)
    for duty in (0, -1):
        keeper_with_a_crew()
        cluster.signal(cluster.node_at(cluster.by_duty()[duty]))
        cluster.wait_whole(60)
    result = cluster.finish(load)
verdict(
    not result["wrong"],
    f"{result['wrong']} of {result['ops']} answers were wrong, and {result['failed']} failed",
)
