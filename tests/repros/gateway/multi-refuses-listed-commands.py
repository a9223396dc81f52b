#!/usr/bin/env python3
"""A MULTI takes the commands that docs/gateway.md lists, or the manual says that it does not.

redis-py's default `pipeline()` is a MULTI. With KEYS, SCAN, DBSIZE, INFO, SELECT 0 or CLIENT in it, the
gateway aborts it, and stores none of its writes. The manual names no such difference. The control sends the
same pipelines without MULTI.
"""

from lib.harness import CHECKOUT, CONTROL, Cluster, Resp, isolate, verdict

COMMANDS = [("KEYS", "a*"), ("SCAN", 0), ("DBSIZE",), ("INFO",), ("SELECT", 0), ("CLIENT", "GETNAME")]

isolate()
manual = (CHECKOUT / "docs/gateway.md").read_text().splitlines()
with Cluster(memory="256MiB") as cluster:
    redis, refused = Resp(cluster.gateway()), []
    for command in COMMANDS:
        body = [("SET", command[0], 1), command]
        redis.all(body if CONTROL else [("MULTI",), *body, ("EXEC",)])
        is_told = any("`MULTI`" in line and f"`{command[0]}" in line and line[0] != "|" for line in manual)
        refused += [command[0]] * (redis("GET", command[0]) is None and not is_told)
verdict(not refused, f"the pipeline was aborted with {refused}")
