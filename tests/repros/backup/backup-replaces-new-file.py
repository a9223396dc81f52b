#!/usr/bin/env python3
# Marks: test
"""Without --overwrite, a backup never replaces a file, also one that appeared while it ran.

Two scheduled jobs, for two clusters, share a name by mistake. On 7f6d071, src/backup/writer.cpp:58
renames without RENAME_NOREPLACE, both exit with 0, and one cluster has no backup. In the control the
first has ended before the second begins.
"""

import signal

from lib.harness import CONTROL, Cluster, until, verdict

with Cluster(memory="256MiB") as slow, Cluster(memory="256MiB") as quick:
    slow.load("put", "eu:", 100_000, 1200), quick.load("put", "us:", 100, 100)
    file = slow.dir / "nightly.backup"
    if not CONTROL:
        late = slow.start("backup", file, threads=1)
        until(lambda: list(slow.dir.glob("nightly.backup.partial-*")), 5, "the backup has begun")
        late.send_signal(signal.SIGSTOP)  # Stands for a backup that takes minutes.
    quick.run("backup", file).check_returncode()
    first = file.read_bytes()
    if CONTROL:
        late = slow.start("backup", file, threads=1)
    late.send_signal(signal.SIGCONT)
    code, kept = late.wait(), file.read_bytes() == first
verdict(
    kept and code != 0,
    f"the later backup exited with {code}, and the finished file was {'kept' if kept else 'replaced'}",
)
