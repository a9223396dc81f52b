#!/usr/bin/env python3
"""A nearly full cluster that has lost one server, and is whole again, goes on taking overwrites.

promises.md §4: no wait of over 10 s, and room is kept for one lost server. sizing.md: "Garbage never makes a
cluster refuse a put". One client overwrites 400 values of 20 KB a second, so the data does not grow. The
arguments are the number of servers and the percentage of usable bytes. In the control no server dies.
"""

import json
import subprocess
import sys
import time
from pathlib import Path

import lib.harness
from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import summary

isolate()
SERVERS, PERCENT = [int(word) for word in sys.argv[1:] if word.isdigit()] or (7, 95)
with Cluster(servers=SERVERS, memory="256MiB", shards=1) as cluster:
    cluster.load("put", "match:", 1000, 20_000), time.sleep(3)
    keys = cluster.status()["usable_bytes"] * PERCENT // 100 // 20_010
    if cluster.load("put", "match:", keys, 20_000)["stored"] != keys:
        sys.exit("the keys do not fit")
    text = Path(lib.harness.__file__).with_name("steady.cpp").read_text()
    steady = cluster.build(text.replace("% 20000", f"% {keys}").replace("value(1000,", "value(20000,"))
    if not CONTROL:
        cluster.signal(cluster.node_at(cluster.by_duty()[0]))
    cluster.wait_whole(), time.sleep(4)
    writer = cluster.spawn(steady, 400, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    time.sleep(35)
    print(summary(cluster, 20))
    puts = json.loads(writer.communicate("")[0].splitlines()[-1])
verdict(puts["failed"] == 0 and puts["busy"] == 0, f"puts: {puts}")
