#!/usr/bin/env python3
"""With every keeper down and no write possible, a gateway's gets of expired keys and its scans go on, as its
other gets do. The story KeysExpireWithNoRoomInTheLog covers a log that is full.
"""

import time

from lib.harness import CONTROL, Cluster, Resp, verdict

KEYS = range(2000)
with Cluster(memory="256MiB") as cluster:
    store = Resp(cluster.gateway())
    expiry = time.time() + 6
    lifetime = () if CONTROL else ("PXAT", int(expiry * 1000))
    assert set(store.all(("SET", f"inventory{n}", "sword") for n in KEYS)) == {"OK"}
    assert set(store.all(("SET", f"login{n}", "yes", *lifetime) for n in KEYS)) == {"OK"}
    for name in [name for name in cluster.pids if name.startswith("keeper")]:
        cluster.signal(name)
    time.sleep(max(4, expiry + 1 - time.time()))
    live = sum(got != b"sword" for got in store.all(("GET", f"inventory{n}") for n in KEYS))
    expired = sum(
        got != (b"yes" if CONTROL else None) for got in store.all(("GET", f"login{n}") for n in KEYS)
    )
    page = store("SCAN", 0)
verdict(
    not expired and not live and isinstance(page, list),
    f"{expired} of {len(KEYS)} gets of expired keys failed, and {live} of live ones; "
    f"a scan gave {str(page)[:60]}",
)
