#!/usr/bin/env python3
# Marks: test
"""A sync ends OK only if every archiver's next start would find the key (docs/archive.md).

An archiver starts before its disk is mounted, and an order is synced. Then the disk is mounted over whatever
was written. In the control it is mounted from the start.
"""

import shutil
import sys

from lib.archived import Archived
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with Archived(shards=2) as cluster:
    folder, disk = cluster.dir / "archiver-1", cluster.dir / "disk"
    cluster.archive("order:")
    cluster.must("put", "order:1", "paid", "--sync")
    command = cluster.processes["archiver-1"].args
    cluster.kill("archiver-1")
    if not CONTROL:
        folder.rename(disk)
        folder.mkdir()
    archiver = cluster.spawn_exactly(command)

    def syncs() -> bool:
        return cluster.run("put", "order:2", "a sword is paid", "--sync").returncode == 0

    until(lambda: archiver.poll() is not None or syncs(), 60, "the archiver refuses to start, or a sync ends")
    if archiver.poll() is not None:
        if CONTROL:
            sys.exit("the archiver does not start on its disk")
        verdict(
            archiver.returncode == 2, f"the archiver refuses to start, and exits with {archiver.returncode}"
        )
    if not CONTROL:
        shutil.rmtree(folder)
        disk.rename(folder)
    is_kept = any(b"a sword is paid" in file.read_bytes() for file in folder.glob("*/shard-*"))
verdict(is_kept, f"the synced order is {'' if is_kept else 'not '}on the second archiver's disk")
