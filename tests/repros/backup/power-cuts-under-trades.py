#!/usr/bin/env python3
# Marks: long
"""Power cuts under trades lose no synced trade, and every coin and item adds up, with no operator.

Every process but the traders is killed at once, and what the archivers have not synced is dropped. POWER_CUTS
says how often.
"""

import os
import random
import signal
import subprocess
import time
from pathlib import Path

from lib.harness import Cluster, verdict

LIB = Path(__file__).resolve().parent.parent / "lib"
CUTS = int(os.environ.get("POWER_CUTS", "10"))


def restart(nodes: list[str]) -> None:
    pids = [int((cluster.dir / "pids" / f"{node}.pid").read_text()) for node in nodes]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, number)
    for node in random.sample(nodes, len(nodes)):
        env = {**cluster.env, "LD_PRELOAD": str(disk)} if node.startswith("archiver") else cluster.env
        subprocess.run(
            cluster.command("start", node, dir=cluster.dir), env=env, stdout=subprocess.DEVNULL, check=True
        )


with Cluster(memory="256MiB", shards=4, archive=True) as cluster:
    disk = cluster.dir / "volatile_disk.so"
    subprocess.run(
        ["clang++-19", "-std=c++20", "-O1", "-shared", "-fPIC", LIB / "volatile_disk.cpp", "-o", disk],
        check=True,
    )
    restart(["archiver-0", "archiver-1"])
    traders = cluster.spawn(
        cluster.build(LIB / "synced_trades.cpp"),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    )
    longest = 0.0
    for cut in range(CUTS + 1):
        began = time.monotonic()
        traders.stdin.write("\n")
        answer = traders.stdout.readline().strip()
        longest = max(longest, time.monotonic() - began)
        print(cut, answer, f"{time.monotonic() - began:.1f} s", flush=True)
        if not answer.isdigit() or cut == CUTS:
            break
        time.sleep(random.uniform(0.1, 0.5))
        restart(list(cluster.pids))
verdict(
    answer.isdigit(), f"after {cut} power cuts, each over within {longest:.0f} s, the synced trades: {answer}"
)
