#!/usr/bin/env python3
"""A scrub that meets a record which it can neither read nor repair does not exit with 0, also while a
server is down.

Five servers at 4+1 have a few flipped bits on one server, and another crashes. The control has no
crash. On 7f6d071, src/upkeep/segment_walk.cpp:41 calls the segment unreadable, and
src/upkeep/scrubber.cpp:117 counts that as done.
"""

import time

from lib.damage import holders, settle
from lib.harness import CONTROL, Cluster, Resp, isolate, value_of, verdict

isolate()
values = {f"player:{n}": value_of("player", n, 1200) for n in range(4000)}
with Cluster(servers=5, memory="256MiB", shards=1, silence_ms=2000) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=5000))
    store.all((("SET", key, value) for key, value in values.items()), depth=25)
    settle(cluster)
    one, other = holders(cluster)[:2]
    hit = [key for key in list(values)[::61] if one.has(values[key][600:632])]
    for key in hit:
        one.flip(values[key][600:632])
    if not CONTROL:
        cluster.signal(cluster.node_at(other.address))
        time.sleep(2)
    scrub = cluster.run("scrub", timeout_s=15)
    lost = [reply for key, reply in zip(hit, store.all(("GET", key) for key in hit)) if reply != values[key]]
    listed = cluster.run("accept-loss")
    print(cluster.run("status").stdout.decode().partition("\n")[0])
    print("accept-loss:", (listed.stdout + listed.stderr).decode().strip())
verdict(
    not lost or scrub.returncode != 0,
    (
        f"scrub exits with {scrub.returncode} ({scrub.stdout.decode().strip()}), and {len(lost)} of"
        f" {len(hit)} gets fail. {lost[0] if lost else ''}"
    ),
)
