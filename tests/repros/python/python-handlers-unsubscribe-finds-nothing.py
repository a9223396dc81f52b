#!/usr/bin/env python3
# Marks: open
"""A signal handler's unsubscribe ends its client's subscription, and its subscribe is counted while the
client listens.

There is no fault. The signal comes during a listen. In the control the same calls follow that listen.
"""

import signal
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
with Cluster(memory="256MiB") as cluster:
    game, other = (tessera.Client(cluster.dir / "cluster.toml") for _ in range(2))
    lobby, done = game.subscribe("lobby"), []

    def move_on(*_):
        done.extend([game.unsubscribe(lobby), game.subscribe("match")])

    if not CONTROL:
        signal.signal(signal.SIGALRM, move_on), signal.setitimer(signal.ITIMER_REAL, 0.3)
    game.listen(lobby, timeout=1)
    if CONTROL:
        move_on()
    (found, match), end = done, time.monotonic() + 10
    while time.monotonic() < end:
        _, match = game.listen(match, timeout=1)
    counts = other.subscribers("lobby"), other.subscribers("match")
verdict(
    found and counts == (0, 1), f"unsubscribe gave {found}, and the old and the new channel count {counts}"
)
