#!/usr/bin/env python3
# Marks: open
"""A gateway's pushes to a queue succeed while other, healthy programs push to it now and then.

Those use the blocking client, which works only inside a call. One of them claims the job of moving the head's
changes to pages, and returns to its caller. Nobody else may do that job for 3 s, and once 1 MiB has come, all
writes of the key wait. In the control those programs call flush() before they rest.
"""

import multiprocessing
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate_with_package, verdict

JOB, PROGRAMS, SECONDS = "." * 40_000, 3, 25


def push_now_and_then(config, stop) -> None:
    with tessera.Client(config) as client:
        while not stop.is_set():
            for _ in range(2):
                client.command("rpush", "jobs", JOB)
            if CONTROL:
                client.flush()
            stop.wait(4)


tessera = isolate_with_package()
with Cluster(memory="512MiB") as cluster:
    store, stop = Resp(cluster.gateway(threads=1)), multiprocessing.Event()
    store.all(("RPUSH", "jobs", JOB) for _ in range(10))
    for _ in range(PROGRAMS):
        multiprocessing.Process(target=push_now_and_then, args=(cluster.dir / "cluster.toml", stop)).start()
        time.sleep(0.3)
    refusals, waits, end = [], [], time.monotonic() + SECONDS
    while (began := time.monotonic()) < end:
        reply = store("RPUSH", "jobs", JOB)
        waits.append(time.monotonic() - began)
        refusals += [reply] * isinstance(reply, Refused)
        time.sleep(0.01)
    stop.set()
    for program in multiprocessing.active_children():
        program.join()
stalled = sum(wait for wait in waits if wait > 0.5)
verdict(
    not refusals,
    f"{len(refusals)} of {len(waits)} pushes failed {refusals[:1]}, "
    f"and the queue stood still for {stalled:.0f} of {SECONDS} s",
)
