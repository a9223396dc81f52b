#!/usr/bin/env python3
# Marks: test
"""Of two `SET lock NX PXAT t` that race, only one gets OK while the other's value stands, also if a
gateway stalls past `t`.

Promises G9, C7 and C37. The first gateway reads that the key is absent, and then stalls for five
seconds. A rival takes the key with NX well before `t`, and keeps it for a minute. The first gateway
wakes after `t` and answers OK as well. No order explains that: before the rival, its value would have
stood until `t` and stopped the rival; after the rival, NX was false. A pipelined `INCR`, `PEXPIREAT`
gives two clients the count 1 in the same way.

Cause: the store judges expiry by the time before its READ (`began_ms_`, src/store/write_steps.h:95),
because a plan that writes nothing takes effect at that READ. The gateway judges it again by the time
after the READ (src/gateway/command.cpp:59), and turns the write into one that has already expired
(:42). So nothing is written, and no CAS finds that the key has changed (src/store/write_lookup.cpp:83).
"""

import os
import signal
import sys
import time

from lib.harness import CONTROL, Cluster, Resp, verdict

KEYS = 10
with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    port = cluster.gateway(threads=1, timeout_ms=30_000)
    stalled, rival = cluster.children[-1], Resp(cluster.gateway(threads=1))
    homes = {cluster.pids[cluster.node_at(shard["home"])] for shard in cluster.status()["shards"]}
    lockers, counters = [Resp(port) for _ in range(KEYS)], [Resp(port) for _ in range(KEYS)]
    lockers[0].all(("SET", f"warm:{n}", n) for n in range(100))
    deadline = int(time.time() * 1000) + (60_000 if CONTROL else 5000)

    # Holding the home for 50 ms only makes sure that the stall begins between the READs and their answers.
    for home in homes:
        os.kill(home, signal.SIGSTOP)
    for n in range(KEYS):
        lockers[n].socket.sendall(b"SET lock:%d first NX PXAT %d\r\n" % (n, deadline))
        counters[n].socket.sendall(b"INCR count:%d\r\nPEXPIREAT count:%d %d\r\n" % (n, n, deadline))
    time.sleep(0.05)
    stalled.send_signal(signal.SIGSTOP)
    for home in homes:
        os.kill(home, signal.SIGCONT)
    time.sleep(0.05)
    seconds = rival.all(("SET", f"lock:{n}", "second", "NX", "PX", 60_000) for n in range(KEYS))
    counts = rival.all(("INCR", f"count:{n}") for n in range(KEYS))
    if time.time() * 1000 > deadline - 20:
        sys.exit("the rival was too slow to show anything")
    time.sleep(5)
    stalled.send_signal(signal.SIGCONT)

    both = sum(lockers[n].read() == "OK" and seconds[n] == "OK" for n in range(KEYS))
    twice = sum(counters[n].read() == 1 and counts[n] == 1 for n in range(KEYS))
verdict(
    not both and not twice,
    f"both clients won {both} of {KEYS} locks, and both got the count 1 from {twice} of {KEYS} counters",
)
