#!/usr/bin/env python3
"""An addition that a signal has interrupted is counted once its client's next addition succeeds.

docs/python.md calls such a write unknown, and docs/transactions.md says never to repeat an unknown addition,
because the next one completes it. The home hangs and dies, and the game's alarm interrupts an addition.
The game's next call comes after that request's deadline. The library then ends it as not applied, of which
nobody hears. In the control the next call comes at once.
"""

import os
import signal
import sys
import time

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()


def out_of_time(*_):
    raise TimeoutError


signal.signal(signal.SIGALRM, out_of_time)
with Cluster(memory="256MiB", shards=1) as cluster:
    game = tessera.Client(cluster.env["TESSERA_CONFIG"], timeout=2)
    game.add_to_counter("kills", 100)
    pause(home := cluster.pids[cluster.node_at(cluster.home())])
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        game.add_to_counter("kills", 5)
        sys.exit("the addition was not held up")
    except TimeoutError:
        os.kill(home, signal.SIGKILL)
    time.sleep(0 if CONTROL else 2.5)
    game.add_to_counter("kills", 0)
    kills = game.get_counter("kills")
verdict(kills == 105, f"after 100, an interrupted 5 and a confirmed 0, the counter is {kills}")
