#!/usr/bin/env python3
"""One flipped bit in a live slot is repaired, also in a nearly full cluster that is being overwritten after
it has rebuilt a lost server.

The repair is a failover, whose room blocks must have left free. The control flips no bit.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import lib.harness
from lib.damage import Holder
from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import must, summary

isolate()
with Cluster(servers=8, memory="256MiB", shards=2) as cluster:
    cluster.load("put", "match:", 1000, 20_000), time.sleep(3)
    keys = cluster.status()["usable_bytes"] * 95 // 100 // 20_010
    if cluster.load("put", "match:", keys, 20_000)["stored"] != keys:
        sys.exit("the keys do not fit")
    text = Path(lib.harness.__file__).with_name("steady.cpp").read_text()
    steady = cluster.build(text.replace("% 20000", f"% {keys}").replace("value(1000,", "value(20000,"))
    cluster.signal(cluster.node_at(cluster.by_duty()[0]))
    cluster.wait_whole(), time.sleep(4)

    def changed_by_a_put(home):
        old = os.pread(home.memory, 256 << 20, home.base)
        must(cluster, "put", "sword", time.time())
        new = os.pread(home.memory, len(old), home.base)
        pages = (at for at in range(4 << 20, len(old), 4096) if old[at : at + 4096] != new[at : at + 4096])
        words = (at for page in pages for at in range(page, page + 4096, 16))
        words = {at for at in words if old[at : at + 16] != new[at : at + 16]}
        return {at for at in words if at - 16 not in words and at + 16 not in words}

    homes = [Holder(cluster, address) for address in {shard["home"] for shard in cluster.status()["shards"]}]
    slots = [(home, at) for home in homes for at in set.intersection(*map(changed_by_a_put, [home] * 3))]
    if len(slots) != 1:
        sys.exit(f"found {len(slots)} slots of the key")
    writer = cluster.spawn(steady, 400, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    time.sleep(30)  # For garbage to take all the room that it may.
    must(cluster, "put", "sword", "sold")
    home, slot = slots[0]
    at = home.base + slot + 3
    if not CONTROL:
        os.pwrite(home.memory, bytes([os.pread(home.memory, 1, at)[0] ^ 1]), at)
    cluster.run("get", "sword")
    scrub = cluster.run("scrub", timeout_s=20)
    print("scrub exits", scrub.returncode, scrub.stdout.decode().strip())
    time.sleep(10)
    get = cluster.run("get", "sword")
    print(summary(cluster, 20))
    puts = json.loads(writer.communicate("")[0].splitlines()[-1])
verdict(
    get.stdout == b"sold" and puts["failed"] == 0,
    f"the second get: {(get.stdout + get.stderr).decode().strip()}; puts of other keys: {puts}",
)
