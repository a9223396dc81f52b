#!/usr/bin/env python3
"""A failover's pause does not grow with the index, even if a paused home's heir dies before it is copied.

The home is paused, its heir is killed as soon as it serves, and the home wakes. The second failover's replay
may take 50 ms, which would be over a second if it grew to a 32nd of 5 billion keys. In the control the heir
is killed only once the cluster is whole.
"""

import re
import signal
import sys
import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict

isolate()
KEYS, LARGE_SHARD = 6_000_000, 5_000_000_000 // 32

with Cluster(servers=7, memory="1GiB", shards=1, keepers=1, silence_ms=1000) as cluster:
    cluster.bench(keys=KEYS, value_size=8, key_size=16, seconds=1, clients=2, rate=1000)
    cluster.run("put", "sword", "sharp").check_returncode()
    until(lambda: cluster.status()["log_bytes"] == 0, 60, "the log is folded")
    cluster.wait_whole()
    shard, keeper = cluster.status()["shards"][0], cluster.any("keeper")
    home, heir = cluster.node_at(shard["home"]), cluster.node_at(shard["standbys"][0])
    log = next(cluster.dir.rglob(f"{keeper}.log"))

    def replays_ms():
        return [int(ms) for ms in re.findall(r"failover to epoch.*replay (\d+)", log.read_text())]

    earlier, deadline = len(replays_ms()), time.monotonic() + 20
    cluster.signal(home, signal.SIGSTOP)
    while len(replays_ms()) == earlier and time.monotonic() < deadline:
        time.sleep(0.001)
    if CONTROL:
        cluster.wait_whole(60)
    cluster.signal(keeper, signal.SIGSTOP)
    cluster.signal(heir)
    cluster.signal(home, signal.SIGCONT), cluster.signal(keeper, signal.SIGCONT)
    until(lambda: len(replays_ms()) > earlier + 1, 60, "the second failover ends")
    if cluster.run("get", "sword").stdout != b"sharp":
        sys.exit("the key is not readable")
    # The log is empty, so the replay has nothing else to do.
    ms = replays_ms()[-1]
scaled = ms / 1000 * LARGE_SHARD / KEYS
verdict(ms <= 50, f"{KEYS:,} keys paused the shard for {ms} ms, which is {scaled:.1f} s for {LARGE_SHARD:,}")
