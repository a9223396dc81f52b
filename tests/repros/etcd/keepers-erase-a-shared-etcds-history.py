#!/usr/bin/env python3
# Marks: long
"""A cluster touches nothing in etcd outside its etcd_prefix, unless it is told to. This takes eleven minutes.

Another program shares the etcd, and reads an earlier revision of a key of its own. docs/etcd.md warns of
this, but no setting turns it off. In the control no keeper runs.
"""

import base64
import json
import time
import urllib.error
import urllib.request

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
KEY = base64.b64encode(b"neighbour/settings").decode()


def call(path, **request):
    url = f"http://{cluster.ips['etcd-0']}:2379/v3/kv/{path}"
    try:
        return json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                url, json.dumps(request).encode()
            )
        )
    except urllib.error.HTTPError as refusal:
        return json.load(refusal)


with ByHand(shards=1) as cluster:
    if CONTROL:
        cluster.kill(*cluster.keepers)
    first = call("put", key=KEY, value="b2xk")["header"]["revision"]
    call("put", key=KEY, value="bmV3")
    if not CONTROL:  # A keeper that starts now compacts in ten minutes, and the others in twenty.
        time.sleep(3)
        cluster.kill("keeper-0")
        cluster.boot("keeper-0")
    time.sleep(620)
    answer = call("range", key=KEY, revision=first)
verdict("kvs" in answer, f"the other program's earlier revision: {answer.get('error', 'still there')}")
