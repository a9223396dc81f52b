#!/usr/bin/env python3
# Marks: test
"""`tessera up --archive` refuses to do without a copy that may have synced writes (docs/archive.md).

One of its two archivers dies, and its user goes on with the other. That one's lines are then damaged, and
later its folder is gone. Each `up` must refuse, or bring the write back. In the control nothing is damaged.
"""

import re
import shutil

from lib.harness import CONTROL, Cluster, isolate, verdict


def value_after_up(**flags):
    up = cluster.run("up", dir=cluster.dir, **cluster.flags, **flags)
    if up.returncode and b"--allow-older" in up.stderr and not CONTROL:
        return "refused"
    value = cluster.run("get", "inventory:ann").stdout.decode()
    assert cluster.run("down", dir=cluster.dir).returncode == 0
    return value


def damage_lines():
    for file in (root / "archiver-0").rglob("line.*"):
        file.write_bytes(bytes(8) + file.read_bytes()[8:])


def remove_folder():
    shutil.rmtree(root / "archiver-0")


isolate()
with Cluster(memory="256MiB", shards=1, archive=True) as cluster:
    root, values = cluster.dir / "archive", []
    first = re.findall(r"archiver  (\S+)", cluster.run("archive").stdout.decode())[0]
    assert cluster.run("put", "inventory:ann", "stick", sync=True).returncode == 0
    cluster.signal("archiver-1")
    assert cluster.run("archive", to=first, all=True, no_wait=True).returncode == 0
    assert cluster.run("put", "inventory:ann", "sword", sync=True).returncode == 0
    assert cluster.run("down", dir=cluster.dir).returncode == 0
    shutil.copytree(root, cluster.dir / "sound", symlinks=True)
    for harm in damage_lines, remove_folder:
        shutil.rmtree(root)
        shutil.copytree(cluster.dir / "sound", root, symlinks=True)
        if not CONTROL:
            harm()
        values.append(value_after_up())
        assert values[-1] != "refused" or value_after_up(allow_older=True) == "stick"
verdict(set(values) <= {"sword", "refused"}, f"the synced sword came back as {values}")
