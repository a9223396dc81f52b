#!/usr/bin/env python3
# Marks: open
"""A subscriber counts for as long as its client is polled at least every 5 s.

A blocking client collects its messages every 3 s with `wait=False`. A polled one is polled every 2 s. Another
client counts them four times a second. In the control both gaps are 0.2 s.
"""

import threading
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
stop = threading.Event()


def collect(client, news):
    while not stop.wait(0.2 if CONTROL else 3):
        _, news = client.listen(news, wait=False)


def poll(client):
    while not stop.wait(0.2 if CONTROL else 2):
        client.poll()


with Cluster(memory="256MiB") as cluster:
    config = cluster.dir / "cluster.toml"
    blocking, polled, counter = tessera.Client(config), tessera.PolledClient(config), tessera.Client(config)
    threading.Thread(target=collect, args=(blocking, blocking.subscribe("blocking")), daemon=True).start()
    subscribed = polled.subscribe("polled")
    polled.flush(), subscribed.result()
    threading.Thread(target=poll, args=(polled,), daemon=True).start()
    counts = {"blocking": [], "polled": []}
    for _ in range(100):
        time.sleep(0.25)
        for name, seen in counts.items():
            seen.append(counter.subscribers(name))
    stop.set(), time.sleep(0.3)
verdict(
    all(set(seen) == {1} for seen in counts.values()),
    ", and ".join(
        f"the {name} subscriber was missing from {seen.count(0)} of 100 counts"
        for name, seen in counts.items()
    ),
)
