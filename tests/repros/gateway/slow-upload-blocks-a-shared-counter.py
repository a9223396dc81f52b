#!/usr/bin/env python3
"""One client's slow upload does not fail other clients' writes.

There is no fault and no timeout. A game sends INCR saves and then a save of 2 MB, at 4 Mbit/s. The INCR is
answered at once. Other games send INCR saves meanwhile.

In the control the uploader increments another counter.
"""

import time

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=2, silence_ms=3000) as cluster:
    port = cluster.gateway()
    uploader, other = Resp(port), Resp(port)
    other("INCR", "saves")

    def upload():
        data = encode("INCR", "other" if CONTROL else "saves") + encode("SET", "save:ann", "x" * 2_000_000)
        for at in range(0, len(data), 5000):
            uploader.socket.sendall(data[at : at + 5000]), time.sleep(0.01)

    thread, answers = in_background(upload), []
    while thread.is_alive():
        began = time.monotonic()
        answers.append((other("INCR", "saves"), time.monotonic() - began))
        time.sleep(0.02)
    print("the uploader got", uploader.read(), uploader.read())
    refused = [reply for reply, _ in answers if isinstance(reply, Refused)]
    longest = max(wait for _, wait in answers)
verdict(not refused, f"{len(refused)} of {len(answers)} refused, longest wait {longest:.2f} s {refused[:1]}")
