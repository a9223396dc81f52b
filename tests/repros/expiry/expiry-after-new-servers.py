#!/usr/bin/env python3
"""Keepers still free expired keys after a cluster has moved to new servers, and the old ones have been
removed and stopped.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, until, verdict

KEYS = 20_000


def left_after_expiry(prefix, seconds):
    """Stores keys that nobody reads again. Returns how many of them still take room that long after they
    expired.
    """
    expiry = time.time() + 4
    cluster.load("put", prefix, KEYS, 1000, int(expiry * 1000))
    until(lambda: cluster.status()["keys"] > 0, 5, "status counts the keys")
    time.sleep(max(expiry - time.time(), 0))
    while (left := cluster.status()["keys"]) and time.time() < expiry + seconds:
        time.sleep(0.2)
    return left


with Cluster(servers=5, memory="256MiB", fold_age_ms=200) as cluster:
    cluster.load("get", "none", 1, 1)
    time.sleep(2)  # The keepers share out the shards.
    if left_after_expiry("before:", 10):
        sys.exit("expired keys are not freed even in a new cluster")
    old, new = cluster.by_duty(), [cluster.extra_server()[1] for _ in range(5)]
    cluster.run("add-server", *new, timeout_s=10).check_returncode()
    if not CONTROL:
        cluster.run("drain", *old, timeout_s=20).check_returncode()
        cluster.run("remove-server", *old).check_returncode()
        config = cluster.dir / "cluster.toml"
        config.write_text(
            config.read_text().partition("[[server]]")[0]
            + "".join(f'[[server]]\naddress = "{a}"\n' for a in new)
        )
        for address in old:
            cluster.signal(cluster.node_at(address))
    cluster.run("wait", timeout_s=10).check_returncode()
    left = left_after_expiry("after:", 20)
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
verdict(not left, f"{left} of {KEYS} keys still take room up to 20 s after they expired")
