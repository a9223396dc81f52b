#!/usr/bin/env python3
# Marks: open
"""A script that reads many fields of a large hash ends in time on a gateway that has none of its pages.

It runs again from its start for each page that it lacks. In the control the gateway has read the fields
before.
"""

import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

FIELDS, READS = 40_000, 2000
SCRIPT = """
local found = 0
for _, field in ipairs(ARGV) do found = found + redis.call('HEXISTS', KEYS[1], field) end
return found
"""

isolate()
with Cluster(memory="256MiB") as cluster:
    writer = Resp(cluster.gateway(threads=1))
    for at in range(0, FIELDS, 200):
        reply = writer("HSET", "players", *(word for n in range(at, at + 200) for word in (n, "." * 400)))
        if isinstance(reply, Refused):
            raise SystemExit(f"the hash did not load: {reply}")
    time.sleep(3)  # For the last merge.
    reader, fields = Resp(cluster.gateway(threads=1)), range(0, FIELDS, FIELDS // READS)
    if CONTROL:
        reader.all(("HEXISTS", "players", field) for field in fields)
    began = time.monotonic()
    found = reader("EVAL", SCRIPT, 1, "players", *fields)
    took = time.monotonic() - began
verdict(found == READS, f"the script of {READS} reads answered {found!r} after {took:.2f} s")
