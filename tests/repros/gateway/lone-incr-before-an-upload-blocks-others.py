#!/usr/bin/env python3
"""One client's slow upload does not fail other clients' writes.

This is slow-upload-blocks-a-shared-counter with the INCR in a packet of its own, as ioredis sends it.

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
        data = encode("SET", "save:ann", "x" * 2_000_000)
        uploader.socket.sendall(encode("INCR", "other" if CONTROL else "saves")), time.sleep(0.00005)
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
