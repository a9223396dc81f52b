#!/usr/bin/env python3
"""A restore that another has superseded writes nothing once the cluster serves again.

After a power cut the operator starts to restore Tuesday's backup, remembers that it has forged items, and
suspends that command as Ctrl-Z does. Monday's backup, which lacks them, is then restored, and they answer
"absent". Then the first command is resumed. That is tried up to four times. In the control it is killed.
"""

import signal
import time
from pathlib import Path

from lib.archived import Archived
from lib.gateway import pause
from lib.harness import CONTROL, Resp, isolate, verdict

FLAGS = "--keep-existing", "--without-archive"


def traffic():
    return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


isolate()
with Archived(shards=2, memory="512MiB") as cluster:
    monday, tuesday = cluster.dir / "monday.backup", cluster.dir / "tuesday.backup"
    cluster.fill("item:", 50_000, 100), cluster.must("backup", monday)
    cluster.fill("forged:", 50_000, 100), cluster.must("backup", tuesday)
    for tries in range(1, 5):
        cluster.cut_power(), cluster.accept_loss()
        enough = traffic() + tuesday.stat().st_size * 2
        first = cluster.start("restore", tuesday, *FLAGS, threads=2)
        while traffic() < enough:
            assert first.poll() is None
            time.sleep(0.001)
        time.sleep(0.01 * tries), pause(first.pid)
        cluster.must("restore", monday, *FLAGS)
        store = Resp(cluster.gateway(timeout_ms=10_000))
        assert (before := store("KEYS", "forged:*")) == [], len(before)
        first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT), first.wait()
        if back := sum(
            isinstance(value, bytes) for value in store.all(("GET", k) for k in store("KEYS", "forged:*"))
        ):
            break
verdict(
    not back,
    f"in try {tries} the first restore exited with {first.returncode}, and {back} absent keys appeared",
)
