#!/usr/bin/env python3
"""An `accept-loss --yes --no-backup` that has lapsed changes nothing later.

docs/operations.md: "If no keeper takes the loss up within 30 s, or within a shorter --timeout-s, it lapses."
Two holders of blocks die at 4+1, and the loss is accepted, so its keys wait for a restore. While no keeper
runs, the operator tries --no-backup (the control leaves that out). It fails, and says that it lapses. The
operator finds the backup after all, and starts the keepers. The game then adds 1 to each lost player's gold,
and the restore follows. That flag once did not lapse. So the keys became absent, the increments started from
0, and the restore kept those.
"""

import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict
from lib.membership import census, holders_of_blocks, must

isolate()
Cluster.has_backup = True
KEYS = [f"gold:{n}" for n in range(5000)]
with ByHand(servers=6, shards=1, fold_age_ms=200) as cluster:
    game = Resp(cluster.gateway(threads=1, unordered=True))
    census(cluster, "put", "other", 5000, 1000)
    game.all(("SET", key, 1000) for key in KEYS)
    time.sleep(2)
    must(cluster, "backup", cluster.dir / "backup")
    cluster.kill(*(victims := holders_of_blocks(cluster)[:2]))
    for node in victims:
        cluster.boot(node)
    time.sleep(3)
    must(cluster, "accept-loss", yes=True, timeout_s=30)
    waiting = [key for key in KEYS[::50] if isinstance(game("GET", key), Refused)]
    if not waiting:
        sys.exit("no key was lost")
    cluster.kill(*cluster.keepers)
    if not CONTROL:
        done = cluster.run("accept-loss", yes=True, no_backup=True, timeout_s=3)
        print(f"exit {done.returncode}:", done.stderr.decode().splitlines()[-1])
        if done.returncode == 0:
            sys.exit("it did not lapse")
    time.sleep(5)
    for keeper in cluster.keepers:
        cluster.boot(keeper)
    time.sleep(12)
    absent = [key for key in waiting if game("GET", key) is None]
    for key in absent:
        game("INCR", key)
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True)
    poor = sum(int(game("GET", key)) < 1000 for key in waiting)
verdict(
    not absent and not poor,
    f"of {len(waiting)} keys that awaited a restore, {len(absent)} became absent, and {poor} lost their gold",
)
