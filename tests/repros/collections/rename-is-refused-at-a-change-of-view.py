#!/usr/bin/env python3
# Marks: open
"""A RENAME of a large list succeeds, or fails retryably, when a server pauses for a second.

A client that has heard of a newer view takes every key to be archived. So the RENAME gets the final ERR for
archived collections, in a cluster with no archive. Any change of a view can do that, and the pauses only make
more of them. In the control the lists are under 1 MiB, so that no page is copied.
"""

import os
import signal
import threading
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

GATEWAYS, PAUSES, BATCHES = 6, 20, 4 if CONTROL else 12
refusals, renames, stop = [], [], threading.Event()


def rename_to_and_fro(store: Resp, names: list[str]) -> None:
    while not stop.wait(0.08):
        reply = store("RENAME", *(names if store("EXISTS", names[0]) else names[::-1]))
        renames.append(reply)
        if isinstance(reply, Refused) and reply.startswith("ERR one command"):
            refusals.append(reply)


isolate()
with Cluster(memory="256MiB", shards=2, servers=7) as cluster:
    threads = []
    for n in range(GATEWAYS):
        store = Resp(cluster.gateway(threads=1))
        store("CLIENT", "NO-RESEND", "ON")
        if store.all([("RPUSH", f"log:{n}", *["." * 1000] * 100)] * BATCHES, depth=1)[-1] != 100 * BATCHES:
            raise SystemExit("a list did not load")
        threads.append(threading.Thread(target=rename_to_and_fro, args=(store, [f"log:{n}", f"old:{n}"])))
    for thread in threads:
        thread.start()
    try:
        for _ in range(PAUSES):
            pid = cluster.pids[cluster.node_at(cluster.by_duty()[0])]
            os.kill(pid, signal.SIGSTOP)
            time.sleep(1)
            os.kill(pid, signal.SIGCONT)
            cluster.wait_whole(60)
            if refusals:
                break
    finally:
        stop.set()
        for thread in threads:
            thread.join()
verdict(not refusals, f"{len(refusals)} of {len(renames)} RENAMEs got a final error {refusals[:1]}")
