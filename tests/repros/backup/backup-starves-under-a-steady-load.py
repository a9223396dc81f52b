#!/usr/bin/env python3
"""A backup succeeds while the cluster serves a load for which its links have room.

Promise: P131 (docs/backup.md). One shard has 100,000 keys of 1,200 bytes, which are 115 MiB. Games make 4,000
gets and 4,000 puts a second. The keeper's link has 200 Mbit/s, and with the backup is little more than half
used. No other link has a limit, and nothing is faulty. The control has an eighth of that load.
"""

import subprocess
import sys
import time
from pathlib import Path

from lib.harness import CONTROL, isolate, until, verdict
from lib.narrow import Narrow

isolate()
KEYS, MBIT, RATE = 100_000, 200, 1000 if CONTROL else 8000


def bytes_through(device):
    line = next(
        line for line in Path("/proc/net/dev").read_text().splitlines() if f" {device}:" in f" {line}"
    )
    counts = line.split(":")[1].split()
    return int(counts[8]), int(counts[0])


with Narrow(KEYS, keepers=1, shards=1, servers=6, code="4+1", memory="1GiB") as cluster:
    if cluster.run("fill", keys=KEYS).returncode:
        sys.exit("the keys did not load")
    until(lambda: cluster.status()["log_bytes"] == 0, 30, "the log is folded")
    keeper = cluster.keepers[0]
    cluster.shape(keeper, f"tbf rate {MBIT}mbit burst 128kb latency 20ms")
    load = cluster.start_bench(keys=KEYS, no_load=True, reads=0.5, zipf=0, clients=4, rate=RATE, seconds=120)
    time.sleep(15)
    began, before = time.monotonic(), bytes_through(keeper)
    here = cluster.ips[keeper].rpartition(".")[0] + ".1:7300"
    backup = cluster.spawn(
        *cluster.command("backup", cluster.dir / "backup", listen=here),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        backup.wait(65)
    except subprocess.TimeoutExpired:
        backup.kill()
    took = time.monotonic() - began
    used = [round((now - then) * 8 / took / MBIT / 1e4) for then, now in zip(before, bytes_through(keeper))]
    said = backup.communicate()[0].splitlines()[-2:]
    if load.poll() is not None:
        sys.exit("the load has ended")
verdict(
    backup.returncode == 0,
    f"after {took:.0f} s the backup's status is {backup.returncode}, and it said {said}; "
    f"the keeper received and sent {used} percent of its link",
)
