#!/usr/bin/env python3
"""accept-loss leaves alone a key that has one flipped bit in its live slot, which the standby's checkpoint
repairs.

Promises O30 ("exactly those keys") and C23 (one flipped bit gives no false "absent"). After a loss of
two servers, a key is written and folded into a fully protected stripe, and one bit of its slot flips on
the home. The operator then runs `accept-loss --yes`. In the control the key is read first, which has it
repaired. On 7f6d071, src/upkeep/losses.cpp:149 sends every slot that is not intact to erase_slot
(:160), with no try at the repair that a get, a scrub or a failover would make. The walk runs in every
shard of every group, also those with nothing listed.
"""

import os
import sys
import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import lose_two_holders_of_blocks, must

isolate()  # So that it may write to a server's memory.
with Cluster(servers=6, memory="256MiB", shards=1, fold_age_ms=100) as cluster:
    cluster.load("put", "k", 3000, 500)
    time.sleep(2)
    lose_two_holders_of_blocks(cluster)
    pid = cluster.pids[cluster.node_at(cluster.home())]
    regions = (
        [int(end, 16) for end in line.split()[0].split("-")]
        for line in open(f"/proc/{pid}/maps")
        if " rw" in line
    )
    base, memory = max(regions, key=lambda region: region[1] - region[0])[0], os.open(
        f"/proc/{pid}/mem", os.O_RDWR
    )

    def words_changed_by(key, value):
        old = os.pread(memory, 64 << 20, base)
        must(cluster, "put", key, value)
        new = os.pread(memory, 64 << 20, base)
        pages = (
            page for page in range(0, len(old), 4096) if old[page : page + 4096] != new[page : page + 4096]
        )
        return {
            at
            for page in pages
            for at in range(page, page + 4096, 16)
            if old[at : at + 16] != new[at : at + 16]
        }

    # The slot is the word that changes with every put of this key, and with no put of another. Folding
    # would change more.
    must(cluster, "tune", fold_paused=1), time.sleep(1.5)
    slot = set.intersection(
        *(words_changed_by("sword", value) for value in ("forged", "offered", "reserved", "sold to ann"))
    )
    slot -= set.union(*(words_changed_by(f"other:{n}", "x") for n in range(4)))
    must(cluster, "tune", fold_paused=0)
    if len(slot) != 1:
        sys.exit(f"{len(slot)} words may be the slot")
    time.sleep(5)
    at = base + slot.pop()
    os.pwrite(memory, bytes([os.pread(memory, 1, at)[0] ^ 4]), at)

    if CONTROL:
        must(cluster, "get", "sword")
    print(must(cluster, "accept-loss", yes=True, timeout_s=30))
    got = cluster.run("get", "sword")
verdict(
    got.stdout.strip() == b"sold to ann",
    f"get exits {got.returncode}: {(got.stdout + got.stderr).decode().strip()}",
)
