#!/usr/bin/env python3
# Marks: test
"""Once an application has closed a gateway connection and a new one has had a SET acknowledged, the old
connection's commands do not replace it seconds later.

Promise: G1 and G13 ("as in Redis"), and B1 as a Redis user reads it. C12 lets a write with no reply
take effect "perhaps later", so the letter holds. Trigger: no fault, default settings. A save of 12,000
SETs in one pipeline outlasts the client's read timeout of 1 s, because the gateway runs one write at a
time. The client closes, reconnects, waits a little, and SETs a newer value. `--redis` runs the same
against redis-server, which passes. Cause: src/gateway/connection.cpp:185 (hang_up) learns that the peer
is gone, but :90 goes on starting every command that was buffered.
"""

import subprocess
import sys
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
with Cluster(memory="256MiB") as cluster:
    if "--redis" in sys.argv:
        cluster.spawn(
            "redis-server",
            "--bind",
            "127.0.0.1",
            "--port",
            port := 6390,
            "--save",
            "",
            stdout=subprocess.DEVNULL,
        )
        until(lambda: Resp(port)("PING"), 5, "redis answers")
    else:
        port = cluster.gateway()
    replaced, rounds = 0, 2
    for round in range(rounds):
        keys = [f"{round}:{n}" for n in range(12_000)]
        old = Resp(port)
        old.socket.sendall(b"".join(encode("SET", key, "old") for key in keys))
        deadline, answered = time.monotonic() + (60 if CONTROL else 1), 0
        while answered < len(keys) and time.monotonic() < deadline:
            answered += old.read() == "OK"
        old.replies.close(), old.socket.close()
        closed = time.monotonic()
        time.sleep(0.2)
        new, sample = Resp(port), keys[::100]
        if set(new.all(("SET", key, "new") for key in sample)) != {"OK"}:
            sys.exit("a SET failed")
        values, changed = None, closed
        while time.monotonic() - changed < 1.5:
            if (now := new("MGET", *sample)) != values:
                values, changed = now, time.monotonic()
            time.sleep(0.05)
        print(
            f"{answered} replies before the close; {values.count(b'old')} of {len(sample)} newer SETs"
            f" replaced, the last {changed - closed:.1f} s after it"
        )
        replaced += values.count(b"old")
verdict(
    not replaced,
    (
        f"{replaced} of {rounds * len(sample)} acknowledged SETs were replaced by a connection that had been"
        " closed before they were sent"
    ),
)
