#!/usr/bin/env python3
"""A restore skips the keys that have expired, so they take no room (docs/backup.md).

A backup has large lists that fill about half of the cluster, and that expire soon afterwards. New keys take
their room. The backup is then restored with --keep-existing. In the control the expired keys are strings of
that size.
"""

import os
import sys
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

MIB = 1 << 20

isolate()
with Cluster(servers=6, memory="128MiB", shards=1) as cluster:
    store, backup = Resp(cluster.gateway(timeout_ms=10000)), cluster.dir / "monday.backup"
    usable = cluster.status()["usable_bytes"]
    logs = [f"match:{n}:log" for n in range(int(usable * 0.6) // MIB)]
    for log in logs:
        events = [os.urandom(1000) for _ in range(900)]
        if isinstance(
            reply := store("SET", log, b"".join(events)) if CONTROL else store("RPUSH", log, *events), Refused
        ):
            sys.exit(f"the keys did not load: {reply}")
    store("SET", "profile:ann", "kept")
    store.all(("EXPIRE", log, 8) for log in logs)
    cluster.run("backup", backup).check_returncode()
    store("DEL", "profile:ann")
    until(lambda: cluster.status()["live_bytes"] < usable * 0.05, 80, "the expired keys have gone")
    cluster.fill("item:", int(usable * 0.6) // 10_000, 10_000)
    time.sleep(1.5)
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 30, "the log is folded")
    time.sleep(1.5)
    before = cluster.status()["live_bytes"]

    done = cluster.run("restore", backup, "--keep-existing")
    time.sleep(25)  # The pages of a deleted or expired collection "go within about 20 s".
    grown = cluster.status()["live_bytes"] - before
    listed = cluster.run("scan", "match:").stdout.count(b"\n")
    put = store("SET", "profile:bo", "new")
verdict(
    done.returncode == 0 and grown < usable * 0.05 and put == "OK",
    f"the restore exited with {done.returncode}"
    f" ({(done.stdout + done.stderr).decode().splitlines()[-1][:110]});"
    f" 25 s later the cluster holds {grown // MIB} MiB more, of {usable // MIB} usable, a scan lists"
    f" {listed} of"
    f" the {len(logs)} expired keys, and a put answers {put[:40]}",
)
