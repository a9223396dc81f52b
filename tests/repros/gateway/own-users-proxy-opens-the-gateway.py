#!/usr/bin/env python3
# Marks: test
"""A gateway without --no-password serves no stranger, even through a proxy that its own user runs.

The gateway sees only who owns the proxy's socket, so every connection of that user may be a stranger's. In
the control the gateway has a password.
"""

import sys

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

isolate()
with Cluster(memory="256MiB") as cluster:
    password = ("--password-file", cluster.dir / "secret") if CONTROL else ()
    gateway = cluster.spawn(cluster.tessera, "gateway", "--port", 6379, *password)
    until(lambda: gateway.poll() is not None or Resp(6379), 20, "the gateway listens, or refuses to start")
    if gateway.poll() is not None:
        if CONTROL:
            sys.exit("the gateway does not start with a password")
        verdict(gateway.returncode == 2, f"the gateway refuses to start, and exits with {gateway.returncode}")
    reply = Resp(6379)("PING")
verdict(isinstance(reply, Refused), f"a connection with no password is told {reply!r}")
