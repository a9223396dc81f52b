#!/usr/bin/env python3
# Marks: open
"""After a loss of some keys and its restore, a counter has a sum that it once had, or the restore names it.

Promises: P135, P49, docs/recovery.md. Each of 24 purses is a counter that has 1000 at the backup. The game
then adds 1000 and the shop takes 1500. Two servers that hold only blocks crash, and the operator follows the
manual. The restore takes only the lost part back. In the control the purses are plain integers.
"""

import sys
from collections import Counter

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict


def add(client, purse, delta):
    client.increment(purse, delta) if CONTROL else client.add_to_counter(purse, delta)


isolate_with_package()
PURSES = [f"gems:{n}" for n in range(24)]
with Archived(shards=2) as cluster:
    backup, game, shop = cluster.dir / "monday.backup", cluster.client(), cluster.client()
    for purse in PURSES:
        add(game, purse, 1000)
    cluster.must("backup", backup)
    for before, purse in zip([None, *PURSES], [*PURSES, None]):
        if purse:
            add(game, purse, 1000)
        if before:
            add(shop, before, -1500)
        cluster.fill(f"filler:{purse}:", 3000, 1000)  # So that the parts lie in several segments.
    cluster.lose_blocks()
    done = cluster.run("restore", backup, "--keep-existing", "--without-archive")
    if b"gems:" in done.stdout + done.stderr:
        verdict(True, "the restore names the counters")
    if done.returncode:
        sys.exit(f"the restore failed: {done.stderr}")
    with cluster.client() as client:
        sums = Counter(int(client.get(p)) if CONTROL else client.get_counter(p) for p in PURSES)
verdict(set(sums) <= {1000, 2000, 500}, f"purses that had 1000, 2000 and then 500 now have {dict(sums)}")
