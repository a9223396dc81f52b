#!/usr/bin/env python3
"""After a power cut, a key that a backup will bring back answers "lost" or "unavailable" until then, and
never "absent".

Promise: P104 (docs/backup.md#after-a-power-cut). Only `inventory:` is archived, and `profile:` is in a
backup. The archivers have their default flags. After the power cut a game makes a new profile for each player
who has none, and the operator then restores the backup with --keep-existing. docs/archive.md warns of this.
In the control `profile:` is archived too.
"""

import os
import re
import signal
import subprocess
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

isolate()
PROFILES = [f"profile:{player}" for player in range(50)]

with Cluster(memory="256MiB", shards=4, archive=True) as cluster:
    cluster.other_keys = "backup"
    first, second = re.findall(r"archiver  (\S+)", cluster.run("archive").stdout.decode())
    prefixes = ["--prefix", "inventory:"] + ["--prefix", "profile:"] * CONTROL
    assert cluster.run("archive", "--to", first, "--to", second, *prefixes).returncode == 0
    game = Resp(cluster.gateway())
    assert set(game.all(("SET", key, "level 60") for key in PROFILES + ["inventory:ann"])) == {"OK"}
    assert cluster.run("backup", cluster.dir / "monday.backup").returncode == 0
    until(lambda: game("WAITAOF", 1, 0, 1000)[0] == 1, 10, "the writes are synced")

    pids = [int((cluster.dir / "pids" / f"{node}.pid").read_text()) for node in cluster.pids]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, number)
    time.sleep(0.3)
    for node in cluster.pids:
        subprocess.run(cluster.command("start", node, dir=cluster.dir), stdout=subprocess.DEVNULL, check=True)
    end = time.monotonic() + 20
    while time.monotonic() < end:
        if not any(
            isinstance(a, Refused) for a in game.all(("SET", key, "level 1", "NX") for key in PROFILES)
        ):
            break
        time.sleep(0.2)
    assert cluster.run("restore", cluster.dir / "monday.backup", "--keep-existing").returncode == 0
    levels = game.all(("GET", key) for key in PROFILES)
verdict(
    set(levels) == {b"level 60"},
    f"{levels.count(b'level 1')} of {len(levels)} backed-up players start again from nothing",
)
