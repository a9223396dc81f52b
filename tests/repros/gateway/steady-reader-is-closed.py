#!/usr/bin/env python3
"""A client that keeps reading a pipeline's replies, at 12 kB/s, keeps its connection and learns the
outcome of every write.

Promises G24 and G5 (docs/gateway.md: a connection closes after "60 s without a byte moving", and the
gateway "never reports an outcome by closing the connection").

The trigger is a job that sends 10,000 GETs of 1,200 bytes and as many INCRs, and then takes 0.1 s over
each value, as a loop around hiredis's redisGetReply does. It never rests for longer. The control reads
five times as fast. Valkey serves both.

The cause is src/gateway/connection.cpp:208, which takes the gateway's own calls of send() (:180) for
the movement of bytes. The kernel holds 4 MiB, and calls the socket writable only when a third of that
has gone, which at under 22 kB/s takes over 60 s.
"""

import contextlib
import time
from pathlib import Path

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 4194304")  # The kernel's default.
PAIRS, PAUSE = 10_000, 0.02 if CONTROL else 0.1

with Cluster(memory="256MiB") as cluster:
    job = Resp(port := cluster.gateway(threads=1))
    job("SET", "player", b"p" * 1200)
    job.socket.sendall((encode("GET", "player") + encode("INCR", "rewards")) * PAIRS)
    answered, start = 0, time.monotonic()
    with contextlib.suppress(OSError, ValueError):
        while answered < PAIRS:
            job.read()
            answered += isinstance(job.read(), int)
            if time.monotonic() - start < 66:  # Then it takes the rest at once, to end soon.
                time.sleep(PAUSE)
    applied = int(Resp(port)("GET", "rewards"))
verdict(answered == PAIRS, f"{applied} INCRs were applied, and {answered} were answered")
