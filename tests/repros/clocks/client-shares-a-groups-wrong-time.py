#!/usr/bin/env python3
"""With six of nine servers' clocks right, no key expires early, also for a client whose clock is as wrong as
those of the group that it reads.

docs/api.md: the cluster's time "is the median of the clocks of the memory servers". A group of three and an
application's machine follow a time server that is 10 minutes ahead. A client picks at random the servers that
it asks first, so the script runs many. In the control the application's clock is right.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.wrong_clock import WrongMachines

isolate()
with WrongMachines({"memd-0", "memd-1", "memd-2"}, groups="000111111") as cluster:
    store, keys = Resp(cluster.gateway(threads=1)), [f"session:{n}" for n in range(60)]
    store("MGET", *keys)
    assert set(store.all(("SET", key, "owner", "EX", 300) for key in keys)) == {"OK"}
    get = [*(() if CONTROL else cluster.ahead), *cluster.command("get")]
    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(lambda key: subprocess.run([*get, key], env=cluster.env, capture_output=True), keys * 4)
        )
    gone = store("MGET", *keys).count(None)
verdict(not gone, f"after 240 runs of `tessera get`, {gone} of 60 keys with 5 minutes to live are gone")
