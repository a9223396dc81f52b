#!/usr/bin/env python3
"""When a gateway is cut off from the servers, it answers a pipeline of GETs once its timeout of 2 s has
passed.

Promise G4 (docs/gateway.md: it "answers when the timeout passes. Commands queued behind one that timed
out get TRYAGAIN at once"). It is what keeps a client's own timeout, usually 3 to 5 s, from sending a
pipeline's writes again.

The trigger is a partition of the gateway's machine, while clients pipeline 100 GETs of keys that others
are writing. One more client reads 100 absent keys that others have watched. The control gives the
gateway --unordered, which reads each key once.

The cause is src/gateway/pipeline.cpp:231, which confirms reads a few at a time, through
src/gateway/channel.cpp:49. That gives every round a whole new timeout, and ignores that the connection
is shedding. Rounds grow by doubling, or stay at one read where an answer has no version (a key that is
marked, or has just expired), so 100 reads can take 200 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor


from lib.byhand import ByHand
from lib.gateway import encode, in_background
from lib.harness import CONTROL, Resp, isolate, verdict

isolate()
LONGEST = 25
running = True


def write(store, keys):
    while running:
        store.all(("INCR", key) for key in keys)


def read(keys):
    """Returns the seconds that its last pipeline took."""
    store = Resp(6379, cluster.ips["client-0"])
    store("AUTH", (cluster.dir / "password").read_text())
    while running:
        start = time.monotonic()
        store.socket.sendall(b"".join(encode("GET", key) for key in keys))
        for _ in keys:
            store.read()
            if time.monotonic() - start > LONGEST:
                break
    return time.monotonic() - start


with ByHand(apart=True, clients=1) as cluster, ThreadPoolExecutor(9) as pool:
    elsewhere = Resp(cluster.gateway(threads=1, unordered=True))
    matches, names = ([f"{kind}:{n}" for n in range(100)] for kind in ("match", "name"))
    elsewhere.all(command for key in names for command in (("WATCH", key), ("UNWATCH",)))
    cluster.connect("client-0", threads=1, **({"unordered": True} if CONTROL else {}))
    writer = in_background(write, elsewhere, matches)
    readers = [pool.submit(read, keys) for keys in [names] + [matches] * 8]
    time.sleep(1)
    cluster.cut(["client-0"], cluster.servers)
    time.sleep(0.5)
    running = False
    watched, *written = (reader.result() for reader in readers)
    writer.join()
verdict(
    max(watched, *written) < 3,
    (
        f"a pipeline took up to {max(written):.0f} s with keys that are being written, and "
        f"{'over ' if watched > LONGEST else ''}{watched:.0f} s with keys that were watched"
    ),
)
