#!/usr/bin/env python3
# Marks: open quiet
"""With shards as large and as busy as the brief's, no fault makes a request fail or wait over 500 ms, and
p99 is back in 2 s.

Servers take memory only as it is written. So ten that are declared large, with two shards, have the
brief's extents and indexes on one machine. It needs 24 quiet cores, 75 GB and about six minutes. KEYS
and RATE change the load, and LOG the size of the logs. On a virtual machine the first touch of a page
can take 7 ms, which adds to every figure here.
"""

import os
import signal
import statistics
import sys
import threading
import time
from pathlib import Path

from lib.harness import CONTROL, Cluster, until, verdict

KEYS, RATE = int(os.environ.get("KEYS", 32_000_000)), int(os.environ.get("RATE", 2 * 35_000_000 // 128))
SECONDS, FAULT_AT = 60, 10
log_size = {"log_size": os.environ["LOG"]} if "LOG" in os.environ else {}


def stop_before_memory_runs_out():
    while int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]) > 12 << 20:
        time.sleep(0.2)
    print("under 12 GiB of memory is left", file=sys.stderr)
    os.kill(os.getpid(), signal.SIGTERM)


def through(name, fault):
    """Runs the main job's ticks over all the keys, with the fault on the way. Returns whether service
    held.
    """
    bench = cluster.start_bench(keys=KEYS, clients=RATE // 4844, rate=RATE, seconds=SECONDS, no_load=True)
    time.sleep(FAULT_AT)
    struck = time.time()
    if not CONTROL:
        fault()
    time.sleep(1.5)
    until(lambda: (status := cluster.status())["whole"] and not status["moving"], 600, "the cluster is whole")
    whole = time.time() - struck
    result = cluster.finish(bench)
    p99 = [second["p99_us"] / 1000 for second in result["series"]]
    at = int(struck - result["started_at"])
    normal, after = statistics.median(p99[1:at]), p99[at + 3 :]
    slow = sum(each > 3 * normal for each in after)
    print(
        (
            f"{name}: longest wait {result['max_us'] / 1000:.0f} ms,"
            f" {result['failed'] + result['unknown']} failed; p99 {normal:.1f} ms before, over three times"
            f" that in {slow} of {len(after)} later seconds, at worst {max(after):.0f} ms; whole in"
            f" {whole:.0f} s"
        ),
        flush=True,
    )
    print("  p99 by second:", *(f"{each:.0f}" for each in p99), file=sys.stderr, flush=True)
    return result["max_us"] <= 500_000 and not result["failed"] and slow <= len(after) // 20


threading.Thread(target=stop_before_memory_runs_out, daemon=True).start()
with Cluster(servers=10, code="8+1", memory="64GiB", shards=2, keepers=3, **log_size) as cluster:
    cluster.bench(keys=KEYS, seconds=1, clients=8, rate=10_000)
    home = cluster.node_at(cluster.home())
    held = [
        through("a home is killed", lambda: cluster.signal(home)),
        through("it returns", lambda: cluster.run("start", home, dir=cluster.dir).check_returncode()),
        through(
            "a keeper is killed",
            lambda: cluster.signal(cluster.status()["shards"][0]["keeper"].partition("#")[0]),
        ),
    ]
verdict(
    all(held),
    f"service held through {sum(held)} of {len(held)} events, with {KEYS:,} keys at {RATE:,} a second",
)
