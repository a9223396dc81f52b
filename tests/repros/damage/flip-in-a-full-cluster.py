#!/usr/bin/env python3
"""One flipped bit in an index is repaired, also in a nearly full cluster that has lost a server and is whole
again.

promises.md: damage is repaired, "which a read or `tessera scrub` sets off", and service resumes within 10 s.
A damaged live slot is repaired only by a planned move to a new home (`Scrubber::scrub_slots`, `plan_move`),
which first needs a further copy on the old home's server. After a loss that room is given to blocks
(`Room::kept`), so the move never begins, and nothing is logged. The key stays unavailable. If its record is
still in the log, folding stops too (`kDamagedSlot`), and then every write of the shard fails. Status says
"serving, whole", and a scrub exits with 0. In the control no server has died.
"""

import os
import sys
import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census, must, summary, tally

isolate()
KEYS = 38_000  # 96% of what is usable.
with Cluster(servers=6, memory="256MiB", shards=1) as cluster:
    if set(census(cluster, "put", "p:", KEYS, 20_000)) != {"="}:
        sys.exit("the keys do not fit")
    if not CONTROL:
        cluster.signal(cluster.node_at(cluster.by_duty()[0]))
    cluster.wait_whole(), time.sleep(5)
    pid = cluster.pids[cluster.node_at(cluster.home())]
    spans = [
        [int(n, 16) for n in line.split()[0].split("-")]
        for line in open(f"/proc/{pid}/maps")
        if " rw" in line
    ]
    (low, high), memory = max(spans, key=lambda span: span[1] - span[0]), os.open(
        f"/proc/{pid}/mem", os.O_RDWR
    )

    def changed_by_a_put():
        old = os.pread(memory, high - low, low)
        must(cluster, "put", "sword", time.time())
        new = os.pread(memory, high - low, low)
        pages = (at for at in range(4 << 20, len(old), 4096) if old[at : at + 4096] != new[at : at + 4096])
        words = {
            at
            for page in pages
            for at in range(page, page + 4096, 16)
            if old[at : at + 16] != new[at : at + 16]
        }
        return {at for at in words if at - 16 not in words and at + 16 not in words}

    slots = changed_by_a_put() & changed_by_a_put() & changed_by_a_put()
    if len(slots) != 1:
        sys.exit(f"found {len(slots)} slots of the key")
    at = low + slots.pop() + 3
    must(cluster, "put", "sword", "sold")
    os.pwrite(memory, bytes([os.pread(memory, 1, at)[0] ^ 1]), at)

    cluster.run("get", "sword")
    scrub = cluster.run("scrub", timeout_s=20)
    print("scrub exits", scrub.returncode, scrub.stdout.decode().strip())
    get = cluster.run("get", "sword")
    puts = census(cluster, "put", "p:", 6000, 20_000, 3000)
    print(summary(cluster, 5))
verdict(
    get.stdout == b"sold" and set(puts) == {"="},
    f"the second get: {(get.stdout + get.stderr).decode().strip()}; puts of other keys: {tally(puts)}",
)
