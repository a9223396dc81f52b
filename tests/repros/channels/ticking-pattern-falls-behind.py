#!/usr/bin/env python3
"""A game that listens to a pattern ten times a second keeps up with 4 MB a second, as in 0.5.0.

A match publishes 40 kB a hundred times a second, for up to 60 s. The game must get every message, each within
five seconds. In the control it subscribes to the channel by its name.
"""

import threading
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
RATE, BYTES, SECONDS = 100, 40_000, 60


def publish():
    with tessera.Client(config) as match:
        for number in range(RATE * SECONDS):
            if stop.wait(max(began + number / RATE - time.monotonic(), 0)):
                return
            match.publish("match:1", (b"%f;" % time.monotonic()).ljust(BYTES))


with Cluster(memory="512MiB") as cluster, tessera.Client(config := cluster.dir / "cluster.toml") as game:
    at = game.subscribe("match:1") if CONTROL else game.subscribe("match:*", pattern=True)
    began, stop, heard, most, latest, failure = time.monotonic(), threading.Event(), 0, 0, 0, None
    (publisher := threading.Thread(target=publish)).start()
    try:
        while heard < RATE * SECONDS and time.monotonic() < began + 2 * SECONDS:
            time.sleep(0.1)
            messages, at = game.listen(at, wait=False)
            heard, most = heard + len(messages), max(most, len(messages))
            latest = max([latest] + [time.monotonic() - float(m.data.split(b";")[0]) for m in messages])
    except tessera.Error as error:
        failure = f"{error} after {time.monotonic() - began:.0f} s"
    stop.set(), publisher.join()
verdict(
    not failure and latest < 5,
    f"it heard {heard} messages, at most {most} in a listen and up to {latest:.1f} s late; error: {failure}",
)
