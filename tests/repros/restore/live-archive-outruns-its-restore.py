#!/usr/bin/env python3
# Marks: open
"""The restore after a loss ends although applications keep running (docs/recovery.md).

Two servers of one group crash. The other group goes on taking 20 MB of archived writes a second, so the
archivers replace its files every quarter of a minute, and they remove those that the restore is reading. The
operator's machine has a link of 80 Mbit/s, so the restore takes longer than that, as that of a large
archive does on any link. In the control the applications stop before the restore.
"""

import contextlib
import os
import subprocess
import sys
import threading
import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate_with_package, until, verdict

WRITTEN_BYTES_PER_S, TRIES = 20e6, 3


def reads(key):
    with contextlib.suppress(tessera.Error):
        return client.get(key, timeout=1) is not None


def play(keys):
    player, value = cluster.client(), os.urandom(500_000)
    while not ended.is_set():
        for key in keys:
            began = time.monotonic()
            with contextlib.suppress(tessera.Error):
                player.put(key, value)
            ended.wait(len(value) / WRITTEN_BYTES_PER_S - (time.monotonic() - began))


tessera = isolate_with_package()
ARCHIVERS.update({node: address.replace("127.0.0.1", "10.88.1.1") for node, address in ARCHIVERS.items()})
with Archived(servers=10, groups=2, shards=2, memory="512MiB", clients=1, apart=True) as cluster:
    cluster.archive("save:")
    client, keys, ended = cluster.client(), [f"save:{n}" for n in range(200)], threading.Event()
    for key in keys:
        client.put(key, "start")
        client.sync(key)
    shard = cluster.status()["shards"][0]
    dead = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])]
    cluster.kill(*dead)
    for node in dead:
        cluster.boot(node)
    until(lambda: b"all its keys" in cluster.run("accept-loss").stdout, 30, "the loss is seen")
    cluster.must("accept-loss", "--yes")
    threading.Thread(target=play, args=([key for key in keys if reads(key)],), daemon=True).start()
    time.sleep(8)
    if CONTROL:
        ended.set()
    subprocess.run(
        "tc qdisc add dev client-0 root tbf rate 80mbit burst 128k latency 50ms".split(), check=True
    )
    restore, refusals = cluster.command("restore", "--finish", "--without-backup", *beside()), []
    for _ in range(TRIES):
        done = subprocess.run([*cluster.inside["client-0"], *restore], env=cluster.env, capture_output=True)
        if done.returncode == 0:
            break
        refusals.append(f"exit {done.returncode}: {done.stderr.decode().splitlines()[-1][:400]}")
    ended.set()
    lost = sum(not reads(key) for key in keys)
if refusals and "shard-" not in "".join(refusals):
    sys.exit(f"it failed for another reason: {refusals}")
verdict(not refusals and not lost, f"{len(refusals)} restores failed, and {lost} keys are lost; {refusals}")
