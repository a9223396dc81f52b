#!/usr/bin/env python3
"""A disk of the size that the manual gives is enough for an archiver under any write load, and syncs work
again once a burst has ended.

Promises: P126 and P121 (docs/archive.md#the-files). One shard has 50,000 keys of 1,200 bytes and no
retention, so the manual asks for 490 MiB. The disk has 1,000, and each fsync takes 30 ms. Games overwrite
35,000 of those keys a second for up to 40 s, and then stop. The archiver keeps up with them, and nothing is
faulty. The control writes 5,000 a second.
"""

import shutil
import subprocess
import sys
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
KEYS, DISK_MIB = 50_000, 1000
RATE = 5000 if CONTROL else 35_000

with Cluster(memory="512MiB", shards=1) as cluster:
    disk = cluster.dir / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", disk], check=True)
    cluster.run("init-archive", disk)
    slowly = "strace -D -qq -f --seccomp-bpf -o /dev/null -e trace=fdatasync,fsync".split()
    slowly += ["-e", "inject=fdatasync,fsync:delay_enter=30ms"]
    archiver = cluster.command(
        "archiver", dir=disk, listen="127.0.0.1:7200", secret_file=cluster.dir / "secret"
    )
    process = cluster.spawn(*slowly, *archiver, stderr=subprocess.DEVNULL)
    if (
        cluster.run("archive", to="127.0.0.1:7200", all=True).returncode
        or cluster.run("fill", keys=KEYS).returncode
    ):
        sys.exit("the set-up failed")
    game = Resp(cluster.gateway())

    def syncs(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            if game("SET", "gold", 1) == "OK" and game("WAITAOF", 1, 0, 1000)[0] == 1:
                return True
        return False

    if not syncs(10):
        sys.exit("no sync works before the load")
    load = cluster.start_bench(
        keys=KEYS, no_load=True, reads=0, zipf=0, clients=8, rate=RATE, seconds=40, drop_refused=True
    )
    most = 0
    while load.poll() is None and most < DISK_MIB - 8:
        time.sleep(0.1)
        most = max(most, shutil.disk_usage(disk).used >> 20)
    time.sleep(1)
    load.terminate(), load.wait()
    synced = syncs(15)
    if not synced:  # The runbook's first step.
        process.kill(), process.wait()
        time.sleep(1)
        process = cluster.spawn(*archiver, stderr=subprocess.DEVNULL)
    after_restart = synced or syncs(10)
    if process.poll() is not None:
        sys.exit("the archiver has ended")
    files = {file.name: file.stat().st_size >> 20 for file in sorted(disk.rglob("shard-*"))}
    said = [line for log in cluster.dir.rglob("keeper*.log") for line in log.read_text().splitlines()]
    print(*[line.replace(str(disk), "") for line in said if "7200" in line][-4:], sep="\n")
verdict(
    synced and most < DISK_MIB - 8,
    f"the archiver took up to {most} MiB for 58 MiB of data, and has {files}; "
    + ("a sync works" if synced else "no sync works for 15 s after the load")
    + ("" if synced else f", and after its restart {'one does' if after_restart else 'none does for 10 s'}"),
)
