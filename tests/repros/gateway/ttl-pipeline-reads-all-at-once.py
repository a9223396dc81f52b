#!/usr/bin/env python3
"""One connection that pipelines TTL over large values has about 8 MiB in flight, so the gateway stays
within its --buffer-memory.

Promises G24 and G25 (docs/gateway.md: "in flight on a connection: 256 keys, 128 reads, about 8 MiB").
The manual excuses one batch of a connection that turns from small values to large ones. This one has
seen only large values, and does it in every batch.

The trigger is a pipeline of TTL, EXISTS, TYPE or STRLEN over 250 keys of 2 MiB that have an expiry, as
an audit after a SCAN sends. The control gives the gateway --unordered, which confirms no reads.

The cause is src/gateway/pipeline.cpp:224-238. The window admits these reads two at a time, and their
small replies let 256 gather. read_again() then sends all of them at once, without asking has_room(),
and a key with an expiry is always sent whole. Keys with no expiry reach half of that: their
confirmations bring no value, which shrinks the expected size (:200) for the next batch.
"""

import os
import sys
import time

from lib.gateway import peak_mib
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
KEYS, SIZE, LIMIT_MIB = [f"replay:{n}" for n in range(250)], 2 << 20, 64

with Cluster(memory="512MiB") as cluster:
    loader, value = Resp(cluster.gateway(threads=1, timeout_ms=10_000)), os.urandom(SIZE)
    if {loader("SET", key, value, "EX", 3600) for key in KEYS} != {"OK"}:
        sys.exit("the values did not load")
    time.sleep(3)
    audit = Resp(
        cluster.gateway(
            threads=1, buffer_memory=f"{LIMIT_MIB}MiB", **({"unordered": True} if CONTROL else {})
        )
    )
    gateway = cluster.children[-1]
    audit("TTL", KEYS[0])
    replies = [
        reply for _ in range(5) for reply in audit.all((("TTL", key) for key in KEYS), depth=len(KEYS))
    ]
    peak = peak_mib(gateway)
verdict(
    peak < 2 * LIMIT_MIB,
    (
        f"one connection took the gateway to {peak} MiB under a limit of {LIMIT_MIB} MiB; "
        f"{sum(isinstance(reply, Refused) for reply in replies)} of {len(replies)} TTLs were refused"
    ),
)
