#!/usr/bin/env python3
"""A backup fails if a key is unreadable, and one that has succeeded can end a later loss (docs/backup.md).

After a first loss, which is restored in parts, some large lists lack pages. The next backup is taken in parts
too. After a second loss the operator restores it, deletes the keys that the refusal names, and repeats the
command. In the control the lists are deleted before that backup.
"""

import os
import re
import sys

from lib.archived import Archived
from lib.harness import CONTROL, Refused, Resp, isolate, verdict


def back_up(name):
    folder = f"{cluster.dir / name}/"
    second = cluster.start("backup", folder, part="2/2", join="127.0.0.1:7300")
    first = cluster.run("backup", folder, part="1/2", listen="127.0.0.1:7300")
    return folder if first.returncode == second.wait() == 0 else None


isolate()
with Archived(shards=2) as cluster:
    store, boards = Resp(cluster.gateway()), [f"board:{n}" for n in range(20)]
    store.all(("RPUSH", board, "first") for board in boards)
    monday = back_up("monday")
    for board in boards * 4:
        store("RPUSH", board, *(os.urandom(100) for _ in range(3000)))
    cluster.lose_blocks()
    for part in "1/2", "2/2":
        cluster.must(
            "restore", monday, "--keep-existing", "--without-archive", "--allow-torn", "--part", part
        )
    cluster.must("restore", "--finish", "--without-archive")
    cluster.must("wait")

    store = Resp(cluster.gateway())
    unreadable = [board for board in boards if isinstance(store("LRANGE", board, 0, -1), Refused)]
    if not unreadable:
        sys.exit("no list has lost a page")
    if CONTROL:
        store("DEL", *unreadable)
    cluster.fill("item:", 30000, 1000)
    if not (tuesday := back_up("tuesday")):
        verdict(not CONTROL, "the backup in parts has failed")
    checked = cluster.run("restore", "--check", tuesday).returncode

    cluster.lose_blocks()
    codes = []
    while len(codes) < 3 and 0 not in codes:
        done = cluster.run("restore", tuesday, "--keep-existing", "--without-archive", "--allow-torn")
        codes.append(done.returncode)
        for name in re.findall(r'"(board:\d+)"', done.stderr.decode()):
            cluster.run("del", name)
    is_open = b"nothing awaits" not in cluster.run("restore", "--finish", "--without-archive").stderr
verdict(
    CONTROL and codes == [0] and not is_open,
    f"the backup succeeded with {0 if CONTROL else len(unreadable)} unreadable lists, --check exited with"
    f" {checked},"
    f" the restores exited with {codes}, and the loss is {'still open' if is_open else 'over'}"
    f"{done.stderr.decode()[-170:].strip() and ': ' + done.stderr.decode()[-170:].strip()}",
)
