#!/usr/bin/env python3
"""Pipelines that are each within the gateway's limits are all answered, also when together they pass
--buffer-memory.

Promise: G25 (past --buffer-memory connections "run one command at a time"), G24 (the gateway reads 64
MiB ahead), G4 and G5. Trigger: no fault. Several clients each send a whole pipeline before they read a
reply, as redis-py and hiredis do. Each is under 64 MiB, and together they pass --buffer-memory.
`--default` uses the default of 1 GiB, where those that hang may instead be
pipeline-sleeps-after-shortage. `--wait` waits for the gateway to close them. Cause: when short of
memory, src/gateway/connection.cpp:194 stops reading and :170 stops running commands. Each client is
blocked in its send, so it reads no reply, no buffer is ever freed, and the gateway stays short. After
60 s :210 closes them with applied writes unanswered. Meanwhile every other client's command over 64 KiB
is refused.
"""

import sys
import time

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
DEFAULT, PATIENCE = "--default" in sys.argv, 75 if "--wait" in sys.argv else 25
CLIENTS, PAIRS = (32, 1200) if DEFAULT else (6, 800)
VALUE = b"v" * 40_000

with Cluster(memory="512MiB") as cluster:
    port = cluster.gateway(
        **({"buffer_memory": "4GiB"} if CONTROL else {} if DEFAULT else {"buffer_memory": "64MiB"})
    )
    finished, closed = [], []

    def save_and_load(n):
        store = Resp(port)
        store.socket.settimeout(None)
        pair = encode("SET", f"match:{n}", VALUE) + encode("GET", f"match:{n}") + encode("INCR", f"saves:{n}")
        try:
            store.socket.sendall(pair * PAIRS)
            for _ in range(3 * PAIRS):
                store.read()
            finished.append(time.monotonic() - start)
        except OSError:
            closed.append(time.monotonic() - start)

    start = time.monotonic()
    for thread in [in_background(save_and_load, n) for n in range(CLIENTS)]:
        thread.join(max(start + PATIENCE - time.monotonic(), 0))
    other = Resp(port)

    def progress():
        return sum(int(count or 0) for count in other("MGET", *(f"saves:{n}" for n in range(CLIENTS))))

    before = progress()
    time.sleep(2)
    print(
        f"{before} of {CLIENTS * PAIRS} INCRs were applied, and {progress() - before} more in the next 2 s;"
        f" closed after {[round(s) for s in closed]} s"
    )
    print("another client's SET of 200 kB:", other("SET", "other", b"x" * 200_000))
verdict(
    len(finished) == CLIENTS,
    f"{CLIENTS - len(finished)} of {CLIENTS} pipelines of {PAIRS * len(VALUE) >> 20} MiB were not answered in"
    f" {PATIENCE} s" + (f"; the slowest of the others took {max(finished):.1f} s" if finished else ""),
)
