#!/usr/bin/env python3
"""A sync counts only if the archiver's next start would find it, also if the write came before the swap.

An operator copies the archivers' folders while they run. An order is saved. The copies are renamed into
place, and only then is the order synced. Then the power fails. In the control the archivers are restarted
after the swap. --in-place copies the old files back over the same names, and saves the order after that.
--wait N leaves N s between the swap and the syncs.
"""

import shutil
import sys
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
IN_PLACE = "--in-place" in sys.argv
with Archived(shards=2) as cluster:
    cluster.archive("order:")
    client = cluster.client()
    client.put("order:old", "paid"), client.sync("order:old")
    time.sleep(3)
    for node in ARCHIVERS:
        shutil.copytree(cluster.dir / node, cluster.dir / f"copy-{node}")
    mark, orders = client.stats()["loss_mark"], [f"order:{n}" for n in range(10)]
    client.multi_put([(key, "paid") for key in orders])
    time.sleep(3)
    for node in ARCHIVERS:
        if IN_PLACE:
            shutil.copytree(cluster.dir / f"copy-{node}", cluster.dir / node, dirs_exist_ok=True)
        else:
            (cluster.dir / node).rename(cluster.dir / f"former-{node}")
            (cluster.dir / f"copy-{node}").rename(cluster.dir / node)
        if CONTROL:
            cluster.kill(node), cluster.boot(node)
    if IN_PLACE:
        orders = [f"order:later-{n}" for n in range(10)]
        client.multi_put([(key, "paid") for key in orders])
    time.sleep(float(sys.argv[sys.argv.index("--wait") + 1]) if "--wait" in sys.argv else 0)
    synced = []
    for key in orders:
        try:
            client.sync(key, since=mark, timeout=20 if CONTROL else 2)
            synced.append(key)
        except tessera.Error:
            pass
    status = cluster.run("archive").returncode
    print((cluster.dir / "archivers.log").read_text()[-400:])
    print(len(synced), "syncs ended OK")
    cluster.cut_power()
    log, end = cluster.dir / "archivers.log", time.monotonic() + 30
    while "serves again" not in log.read_text() and time.monotonic() < end:
        time.sleep(0.1)
    time.sleep(3)
    print((cluster.dir / "archivers.log").read_text()[-700:])
    answers = [cluster.run("get", key, timeout_ms=1000) for key in synced]
    lost = [a for a in answers if a.stdout != b"paid"]
verdict(not lost, f"`archive` exited with {status}; {len(lost)} of {len(synced)} synced orders are gone")
