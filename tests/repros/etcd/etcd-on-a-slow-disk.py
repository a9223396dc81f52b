#!/usr/bin/env python3
"""A dead server is failed over within 10 s while each of etcd's syncs takes 500 ms, since etcd keeps its
leader and commits every write.
"""

import http.client
import json
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.slow_disk import slow_etcds_syncs

isolate()


def put():
    start, link = time.time(), http.client.HTTPConnection(cluster.ips["etcd-0"], 2379, timeout=10)
    link.request("POST", "/v3/kv/put", '{"key": "eA=="}')
    reply = link.getresponse()
    return (
        f"HTTP {reply.status} in {time.time() - start:.1f} s, in term"
        f" {json.load(reply).get('header', {}).get('raft_term')}"
    )


with ByHand(etcds=3) as cluster:
    slow_etcds_syncs(cluster, 1 if CONTROL else 500)
    print("a put to etcd before:", put())
    waited = cluster.failover_seconds(20)
    print("and after:", put())
verdict(
    waited is not None and waited <= 10,
    f"{'no service 20' if waited is None else f'service {waited:.1f}'} s after a server's death (goal 10)",
)
