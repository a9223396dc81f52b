#!/usr/bin/env python3
"""Jobs that end with QUIT, read their replies late and close in order hold up no other client's writes.

Each job sends a SET and QUIT, computes for 300 ms, reads both replies and closes, so that both sides of its
socket are shut. One begins every 20 ms. In the control the jobs send no QUIT.
"""

import time

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

SECONDS = 8


def job(number):
    (client := Resp(port))("PING")
    client.socket.sendall(encode("SET", f"job:{number}", 1) + encode("PING" if CONTROL else "QUIT"))
    time.sleep(0.3)
    client.read(), client.read()
    client.replies.close(), client.socket.close()


def start_jobs():
    for number in range(SECONDS * 50):
        in_background(job, number), time.sleep(0.02)


isolate()
with Cluster(servers=3, code="2+1", shards=1, memory="256MiB", silence_ms=3000) as cluster:
    other, waits, refused = Resp(port := cluster.gateway(threads=2)), [], 0
    jobs = in_background(start_jobs)
    while jobs.is_alive():
        start = time.monotonic()
        refused += isinstance(other("SET", "other", len(waits)), Refused)
        waits.append(time.monotonic() - start), time.sleep(0.005)
    time.sleep(0.5)
held = sum(wait for wait in waits if wait > 0.08)
verdict(
    not refused and held < SECONDS / 2,
    f"{refused} of {len(waits)} writes of another client were refused, "
    f"and they were held for {held:.1f} s of "
    f"{SECONDS}, the longest for {max(waits) * 1000:.0f} ms",
)
