#!/usr/bin/env python3
"""A healthy gateway that is running a connection's commands slows a long pipeline down, and refuses none.

Three `redis-cli --pipe` each load a file of 200 MB through a gateway with the default memory and timeout.
They read their replies as they come. There is no fault. The script watches for 12 s. In the control each
file has 20 MB. One loader is enough if the gateway needs over 2 s for 256 KiB of commands.
"""

import subprocess
import sys
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()

with Cluster(memory="256MiB") as cluster:
    port = cluster.gateway(threads=1)
    block = b"".join(encode("SET", f"key:{n}", b"x" * 200) for n in range(4200))
    (cluster.dir / "load").write_bytes(block * (20 if CONTROL else 200))
    errors = cluster.dir / "errors"
    for _ in range(3):
        cluster.spawn(
            *("redis-cli", "-p", port, "--pipe"),
            stdin=open(cluster.dir / "load"),
            stdout=subprocess.DEVNULL,
            stderr=open(errors, "a"),
        )
    other, slowest, end = Resp(port), 0.0, time.monotonic() + 12
    while (start := time.monotonic()) < end:
        if other("SET", "other", "1") != "OK":
            sys.exit("the cluster is not healthy")
        slowest = max(slowest, time.monotonic() - start)
        time.sleep(0.1)
    lines = errors.read_text().splitlines()
if slowest > 1:
    sys.exit(f"the machine is too busy: a lone SET took {slowest:.1f} s")
verdict(not lines, f"{len(lines)} SETs were refused {lines[:1]}; the slowest lone SET took {slowest:.2f} s")
