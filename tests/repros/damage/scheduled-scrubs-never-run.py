#!/usr/bin/env python3
"""A scheduled scrub runs although keepers restart more often than --scrub-interval-s, as daily deployments
do with the default of a day.

On 7f6d071 the timer starts again at each term (src/upkeep/scrubber.h:15), so a flipped bit stays until
a crash makes it a lost key. The control restarts no keeper.
"""

import os
import signal
import time

from lib.damage import holders, settle
from lib.harness import CONTROL, Cluster, Connections, isolate, until, value_of, verdict

isolate()
with Cluster(memory="256MiB", shards=1, servers=5, keepers=1) as cluster:
    values = {f"player:{n}": value_of(f"player:{n}", 0, 1200) for n in range(30_000)}
    Connections(cluster.gateway()).all(("SET", key, value) for key, value in values.items())
    settle(cluster)
    holder = holders(cluster)[0]
    piece = next(value[600:664] for value in values.values() if holder.has(value[600:664]))
    cluster.run("tune", scrub_interval_s=10).check_returncode()
    for round_ in range(7):
        if not CONTROL:
            os.kill(int((cluster.dir / "pids/keeper-0.pid").read_text()), signal.SIGTERM)
            until(
                lambda: not cluster.run("start", "keeper-0", dir=cluster.dir).returncode,
                10,
                "the keeper restarts",
            )
        if round_ == 0:
            holder.flip(piece)
        time.sleep(6)
    repaired = holder.is_sound(piece)
verdict(repaired, f"after four intervals the flipped bit is {'repaired' if repaired else 'still there'}")
