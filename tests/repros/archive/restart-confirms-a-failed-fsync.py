#!/usr/bin/env python3
# Marks: root
"""A sync ends OK only if the key is on the archiver's disk, also after that disk has failed an fsync.

The disk is an image file with ext4, so this needs root and a loop device. The file system below the image
fills up, so an order's fdatasync fails. The archiver dies before it has cut the order off its file. Then
there is room, it restarts, and the order is synced. The disk is mounted afresh, as after a power cut. In the
control the archiver lives.
"""

import contextlib
import os
import subprocess
import sys

from lib.harness import CONTROL, Cluster, isolate, prepared, until, verdict

isolate()
VALUE = os.urandom(100_000)
DIES_AT_A_CUT = '#include <unistd.h>\nextern "C" int ftruncate(int, off_t) { _exit(9); }'


def must(*words: object, text: str = "") -> None:
    subprocess.run(list(map(str, words)), input=text, text=True, check=True, stdout=subprocess.DEVNULL)


def start_archiver(**environment: str) -> subprocess.Popen:
    flags = dict(dir=disk / "archive", listen="127.0.0.1:7200", secret_file=cluster.dir / "secret")
    command = prepared(cluster.command("archiver", **flags))
    return cluster.spawn_exactly(command, env=cluster.env | environment, stderr=log.open("a"))


with Cluster(memory="256MiB", shards=1) as cluster:
    below, disk, trap, log = (cluster.dir / name for name in ("below", "disk", "trap.so", "archiver.log"))
    below.mkdir(), disk.mkdir()
    must("clang++-19", "-shared", "-fPIC", "-xc++", "-", "-o", trap, text=DIES_AT_A_CUT)
    must("mount", "-t", "tmpfs", "-o", "size=8m", "none", below)
    must("mkfs.ext4", "-q", "-b", 4096, "-O", "^has_journal", below / "image", "32M")
    must("mount", "-o", "loop,errors=continue", below / "image", disk)
    archiver = start_archiver() if CONTROL else start_archiver(LD_PRELOAD=str(trap))
    cluster.run("archive", "--to", "127.0.0.1:7200", "--all").check_returncode()
    cluster.run("put", "order:1", "paid", "--sync").check_returncode()
    must("sync", "-f", disk)

    with contextlib.suppress(OSError):
        (below / "filler").write_bytes(bytes(8 << 20))
    cluster.run("put", "order:2", "-", input=VALUE).check_returncode()
    until(lambda: archiver.poll() == 9 or "cannot sync" in log.read_text(), 20, "an fsync fails")
    (below / "filler").unlink()
    if not CONTROL:
        if archiver.poll() != 9:
            sys.exit("the archiver has not died")
        archiver = start_archiver()
    until(lambda: cluster.run("sync", "order:2").returncode == 0, 60, "the order is synced")

    archiver.kill(), archiver.wait()
    must("umount", disk)
    must("mount", "-o", "loop", below / "image", disk)
    is_kept = any(VALUE in file.read_bytes() for file in disk.rglob("shard-*"))
    must("umount", disk)
    must("umount", "--lazy", below)
verdict(is_kept, f"the synced order is {'' if is_kept else 'not '}on the disk")
