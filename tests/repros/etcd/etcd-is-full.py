#!/usr/bin/env python3
"""When etcd is over its quota, either a failover still works, or ok-to-stop, status, /health and the
keepers' logs all say that it will not.
"""

import base64
import http.client
import json
import os
import re
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
os.environ["ETCD_QUOTA_BACKEND_BYTES"] = "8000000"
NAMES_IT = re.compile(rb"space exceeded|no ?space|out of space|quota|etcd is full", re.IGNORECASE)


def ask(node, port, path, body=None):
    link = http.client.HTTPConnection(cluster.ips[node], port, timeout=5)
    link.request("POST" if body else "GET", path, body and json.dumps(body))
    return link.getresponse().status


with ByHand() as cluster:
    # Another tenant of this etcd.
    filler = {"key": "b3RoZXI=", "value": base64.b64encode(os.urandom(500_000)).decode()}
    if not CONTROL:
        until(lambda: ask("etcd-0", 2379, "/v3/kv/put", filler) != 200, 20, "etcd is full")
    time.sleep(8)
    misled = [
        name
        for name, wrong in {
            "ok-to-stop": cluster.run("ok-to-stop", cluster.home()).returncode == 0,
            "status": not NAMES_IT.search(cluster.run("status").stdout),
            "/health": ask("keeper-0", 7101, "/health") == 200,
        }.items()
        if wrong
    ]
    waited = cluster.failover_seconds(10)
    if not any(NAMES_IT.search(log.read_bytes()) for log in cluster.dir.glob("keeper*.log")):
        misled.append("the keepers' logs")
if waited is not None:
    verdict(True, f"service {waited:.1f} s after a server's death")
verdict(
    not misled, f"no failover in 10 s, and {len(misled)} of 4 gave no warning: {', '.join(misled) or 'none'}"
)
