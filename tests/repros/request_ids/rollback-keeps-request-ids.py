#!/usr/bin/env python3
# Marks: test
"""An order that a restore has rolled back takes effect when it is sent again with its request id, since
docs/api.md says that ids do not survive a restore.
"""

import sys

from lib.harness import CONTROL, Cluster, Resp, verdict

PLAYERS, missing = 20, {}
with Cluster(memory="256MiB") as cluster:
    store, file = Resp(cluster.gateway()), cluster.dir / "file"
    for way in "restore --overwrite", "FLUSHALL and restore":
        keys = [f"gold:{len(missing)}:{n}" for n in range(PLAYERS)]

        def order():
            return sum(
                cluster.run("incr", key, 50, request_id="order-" + key).returncode == 0 for key in keys
            )

        store.all(("SET", key, 100) for key in keys)
        cluster.run("backup", file, overwrite=True).check_returncode()
        if not CONTROL:
            order()
        if way == "FLUSHALL and restore":
            store("FLUSHALL")
        cluster.run("restore", file, overwrite=True).check_returncode()
        if set(store.all(("GET", key) for key in keys)) != {b"100"}:
            sys.exit("the restore did not bring back the old values")
        missing[way] = order() - store.all(("GET", key) for key in keys).count(b"150")
verdict(
    not any(missing.values()),
    f"of {PLAYERS} orders, said to be applied but missing: "
    + ", ".join(f"{count} after {way}" for way, count in missing.items()),
)
