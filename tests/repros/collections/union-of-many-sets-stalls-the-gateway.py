#!/usr/bin/env python3
# Marks: open
"""A SUNION of 128 sets takes time in proportion to their members, and holds nobody up for 10 s.

The union sorts all that it has gathered once more for each further set. The guilds here have 7,000 members
each. Meanwhile another connection of the same thread reads a key. In the control the same members lie in two
sets.
"""

import time
from pathlib import Path

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

PORT, SETS = 7001, 2 if CONTROL else 128
isolate()
with Cluster(memory="512MiB", shards=2, silence_ms=5000) as cluster:
    gateway = cluster.start("gateway", port=PORT, threads=1)
    until(lambda: Resp(PORT)("PING") == "PONG", 10, "the gateway answers")

    def used():
        return sum(map(int, Path(f"/proc/{gateway.pid}/stat").read_text().split()[13:15])) / 100

    game, other, waits, done = Resp(PORT), Resp(PORT), [], False
    game.socket.settimeout(70), other.socket.settimeout(70)
    for n in range(128):
        assert game("SADD", f"guild:{n % SETS}", *(f"p{n + 128 * j}" for j in range(7000))) == 7000
    time.sleep(3)

    def read():
        while not done:
            began = time.monotonic()
            other("GET", "price"), waits.append(time.monotonic() - began), time.sleep(0.01)

    reader = in_background(read)
    before = used()
    members = game("SUNION", *(f"guild:{n}" for n in range(SETS)))
    seconds = used() - before
    done = True
    reader.join()
    assert isinstance(members, Refused) or len(set(members)) == 896_000
verdict(
    seconds < 5,
    f"the union of {SETS} sets took {seconds:.1f} s of processor time, and another connection's GET waited "
    f"for {max(waits):.1f} s; the answer was {members if isinstance(members, Refused) else 'right'}",
)
