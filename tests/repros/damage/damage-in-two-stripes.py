#!/usr/bin/env python3
"""At 4+1, with every server up, a large value is read and repaired when two of its stripes have one
flipped bit each.

The control has both bits on one server. On 7f6d071, src/store/lookup.cpp:80 and
src/upkeep/segment_walk.cpp:59 leave out the same column in all of a record's stripes.
"""


from lib.damage import holders, settle
from lib.harness import CONTROL, Cluster, isolate, value_of, verdict

isolate()
value = value_of("world", 1, 1 << 20)
with Cluster(memory="256MiB", shards=1, silence_ms=2000) as cluster:
    cluster.run("put", "world", "-", input=value).check_returncode()
    settle(cluster)
    servers = [
        server
        for server in holders(cluster)
        if any(server.has(value[at : at + 32]) for at in range(0, 1 << 17, 4096))
    ]
    for server, start in zip(servers[:1] * 2 if CONTROL else servers[:2], (100_000, 800_000), strict=True):
        server.flip(
            next(
                piece
                for at in range(start, start + (1 << 17), 4096)
                if server.has(piece := value[at : at + 32])
            )
        )
    got = cluster.run("get", "world")
    scrub = cluster.run("scrub", timeout_s=15)
    print(scrub.stdout.decode(), end="")
verdict(
    got.stdout == value and not scrub.returncode,
    (
        f"the get {'is right' if got.stdout == value else 'fails'}, and scrub exits with {scrub.returncode}."
        f" {got.stderr.decode().strip()}"
    ),
)
