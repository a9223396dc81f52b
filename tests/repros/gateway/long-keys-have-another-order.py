#!/usr/bin/env python3
"""A script lists the same pairs of a table as on Redis, and every gateway lists them in one order.

Redis 7 hashes keys of 32 bytes or more differently, and Lua defines no order. The control has shorter keys.
"""

import json
import subprocess

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
ENCODE = "local t = {} for i = 1, 8 do t[ARGV[1] .. i] = i end return cjson.encode(t)"
with Cluster(memory="256MiB") as cluster:
    options = ("--bind", "127.0.0.1", "--port", 7379, "--save", "", "--dir", cluster.dir)
    cluster.spawn("redis-server", *options, stdout=subprocess.DEVNULL)
    stores = Resp(cluster.gateway()), Resp(cluster.gateway()), until(lambda: Resp(7379), 10, "Redis listens")
    one, other, theirs = (store("EVAL", ENCODE, 0, "k" * (10 if CONTROL else 40)) for store in stores)
agree, is_whole = one == other, json.loads(one) == json.loads(theirs)
verdict(agree and is_whole, f"the gateways' texts are equal: {agree}; they have Redis's pairs: {is_whole}")
