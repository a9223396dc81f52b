#!/usr/bin/env python3
# Marks: open
"""A script that recurses without end fails alone, also on a gateway that runs under `ulimit -s unlimited`.

glibc then gives each thread 2 MiB of stack, and not 8. The control has the usual limit of 8 MiB.
"""

import resource

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
SCRIPT = """local text, pattern = ('a'):rep(1999), ('a?'):rep(1999)
local function expand(c) text:find(pattern) return (c:gsub('.', expand)) end
return xpcall(function() expand('a') end, function() expand('a') end)"""

with Cluster(memory="256MiB") as cluster:
    limit = 8 << 20 if CONTROL else resource.RLIM_INFINITY
    resource.setrlimit(resource.RLIMIT_STACK, (limit, resource.RLIM_INFINITY))
    client = Resp(cluster.gateway(threads=1))
    cluster.meant_to_crash.append(gateway := cluster.children[-1])
    try:
        outcome = f"the script answered {client('EVAL_RO', SCRIPT, 1, 'key')}"
    except OSError:
        outcome = f"the gateway ended with {gateway.wait(10)}"
    lives = gateway.poll() is None
verdict(lives, outcome)
