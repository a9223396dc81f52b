#!/usr/bin/env python3
"""At 4+2, a stripe with one flipped bit survives crashes that come one at a time, with the cluster whole
between them.

docs/promises.md counts the bit as one of the two losses, so the limit is never passed. On 7f6d071,
src/upkeep/mover.cpp:98 decodes a lost block from k others and checks nothing, although a further one is
there. The new block is then wrong too. The control has the same bits, and one crash.
"""

import sys

from lib.damage import holders, settle
from lib.harness import CONTROL, Cluster, Resp, isolate, value_of, verdict

isolate()
values = {f"player:{n}": value_of("player", n, 1200) for n in range(4000)}
with Cluster(servers=8, code="4+2", memory="256MiB", shards=1, silence_ms=2000) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=5000))
    store.all((("SET", key, value) for key, value in values.items()), depth=25)
    settle(cluster)
    servers = [
        server
        for server in holders(cluster)
        if any(server.has(value[600:632]) for value in list(values.values())[:100])
    ][:2]
    victims = [
        s["address"]
        for s in cluster.status()["servers"]
        if s["address"] not in [server.address for server in servers]
    ]
    # Stripes apart.
    hit = [
        (server, key) for key in list(values)[::131] for server in servers if server.has(values[key][600:632])
    ]
    if not hit:
        sys.exit("found no value in a stripe")
    for server, key in hit:
        server.flip(values[key][600:632])
    for address in victims[:1] if CONTROL else victims:
        name = cluster.signal(cluster.node_at(address))
        cluster.wait_whole()
        cluster.run("start", name, dir=cluster.dir).check_returncode()
        print(f"after a crash: whole, and can lose {cluster.status()['can_lose']}")
    got = store.all(("GET", key) for _, key in hit)
    print(cluster.run("scrub", timeout_s=15).stdout.decode(), end="")
lost = [reply for (_, key), reply in zip(hit, got) if reply != values[key]]
verdict(
    not lost,
    f"{len(lost)} of {len(hit)} keys with one flipped bit each are unreadable. {lost[0] if lost else ''}",
)
