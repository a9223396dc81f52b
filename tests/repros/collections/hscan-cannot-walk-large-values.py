#!/usr/bin/env python3
# Marks: open
"""HSCAN with COUNT 1 walks any hash that HSET could build.

A step takes about 256 fields whatever their size, which passes the limits on a reply and on pages. So no
command lists such a hash. In the control the values have 100 KB.
"""

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

FIELDS, SAVE = 300, "." * (100_000 if CONTROL else 700_000)


def walk(store: Resp, *options) -> int | Refused:
    cursor, fields = 0, set()
    while cursor != b"0":
        if isinstance(reply := store("HSCAN", "saves", cursor, "COUNT", 1, *options), Refused):
            return reply
        cursor = reply[0]
        fields.update(reply[1][:: 1 if options else 2])
    return len(fields)


isolate()
with Cluster(memory="512MiB") as cluster:
    store = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    if set(store.all((("HSET", "saves", f"player:{n}", SAVE) for n in range(FIELDS)), depth=1)) != {1}:
        raise SystemExit("the hash did not load")
    found = [walk(store), walk(store, "NOVALUES")]
if any(isinstance(each, Refused) and not each.startswith("ERR") for each in found):
    raise SystemExit(f"the cluster did not keep up: {found}")
verdict(found == [FIELDS, FIELDS], f"the scans with and without values gave {found}")
