#!/usr/bin/env python3
"""A scrub repairs all that parity can repair, also behind a record that is beyond repair, so that a later
crash costs no further key.

On 7f6d071, src/upkeep/scrubber.cpp:116 leaves a segment at its first such record. The control lacks
that record.
"""


from lib.damage import holders, settle
from lib.harness import CONTROL, Cluster, Resp, isolate, value_of, verdict

isolate()
values = {f"player:{n}": value_of("player", n, 1200) for n in range(4000)}


def piece(key):
    return values[key][600:632]


with Cluster(memory="256MiB", shards=1, silence_ms=2000) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=5000))
    store.all((("SET", key, value) for key, value in values.items()), depth=25)
    settle(cluster)
    one, other = [
        server for server in holders(cluster) if any(server.has(piece(key)) for key in list(values)[:100])
    ][:2]
    if not CONTROL:  # The same stripe is hit on two servers.
        for server in one, other:
            for key in list(values)[:100]:
                server.flip(piece(key))
    hit = [key for key in list(values)[300::61] if one.has(piece(key))]
    for key in hit:
        one.flip(piece(key))
    print(cluster.run("scrub", timeout_s=15).stdout.decode(), end="")
    left = sum(not one.is_sound(piece(key)) for key in hit)
    cluster.signal(cluster.node_at(other.address))
    cluster.wait_whole()
    lost = sum(reply != values[key] for key, reply in zip(hit, store.all(("GET", key) for key in hit)))
verdict(
    not left and not lost,
    (
        f"scrub left {left} of {len(hit)} single flipped bits, and one crash then made {lost} of those keys"
        " unreadable"
    ),
)
