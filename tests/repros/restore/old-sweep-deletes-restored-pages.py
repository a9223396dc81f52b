#!/usr/bin/env python3
"""A large list that was deleted by mistake, and then restored in parts with --keep-existing, stays whole.

The program that deleted it goes on deleting its pages, a few in each of its later calls, and never looks at
the key again. The part that finds the head restored already writes its pages with no protection from that.
The control restores the same backup in one part.
"""

import threading
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate_with_package, verdict

KEY, ENTRIES = "history{@0}", 10_000


def serve_now_and_then(client, stop: threading.Event) -> None:
    while not stop.wait(0.2):
        client.get("anything")


tessera = isolate_with_package()
with Cluster(memory="256MiB", shards=2) as cluster:
    store = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    store.all([("RPUSH", KEY, *["." * 1000] * 100)] * (ENTRIES // 100), depth=1)
    time.sleep(2)
    backup = cluster.dir / "monday.backup"
    if cluster.run("backup", backup).returncode:
        raise SystemExit("the backup failed")

    client, stop = tessera.Client(cluster.dir / "cluster.toml"), threading.Event()
    client.delete(KEY)
    program = threading.Thread(target=serve_now_and_then, args=(client, stop), daemon=True)
    program.start()
    time.sleep(2)
    for part in [[]] if CONTROL else [["--part", "1/2"], ["--part", "2/2"]]:
        if (done := cluster.run("restore", backup, "--keep-existing", *part)).returncode:
            raise SystemExit(f"the restore failed: {done.stderr[-200:]}")
    pushed = store("RPUSH", KEY, "sword")
    if pushed != ENTRIES + 1:
        raise SystemExit(f"the push answered {pushed}")
    time.sleep(20)
    stop.set(), program.join()
    found = Resp(cluster.gateway(threads=1, timeout_ms=10_000))("LRANGE", KEY, 0, -1)
verdict(
    not isinstance(found, Refused) and len(found) == pushed,
    "20 s after the restore and a confirmed push, the list "
    + (f"answers {found}" if isinstance(found, Refused) else f"has {len(found)} of {pushed} entries"),
)
