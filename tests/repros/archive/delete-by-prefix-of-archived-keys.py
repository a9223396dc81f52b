#!/usr/bin/env python3
# Marks: test
"""A delete by prefix removes every key with that prefix and then ends, also if those keys are archived.

The control has no archive.
"""

import subprocess

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

KEYS = 5000

isolate()
with Cluster(memory="256MiB", **({} if CONTROL else {"archive": True})) as cluster:
    redis = Resp(cluster.gateway(threads=1))
    redis.all([("SET", f"match:{number}", "state") for number in range(KEYS)])
    try:
        command = cluster.command("del", "--prefix", "match:")
        ended = subprocess.run(command, env=cluster.env, capture_output=True, timeout=30)
        outcome = f"it exited with {ended.returncode} and printed {(ended.stdout + ended.stderr).strip()!r}"
    except subprocess.TimeoutExpired:
        ended, outcome = None, "it had not ended after 30 s"
    left = redis.all([("DBSIZE",)])[0]
verdict(ended is not None and not ended.returncode and left == 0, f"{outcome}; {left} of {KEYS} are left")
