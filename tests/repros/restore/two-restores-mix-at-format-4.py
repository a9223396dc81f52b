#!/usr/bin/env python3
# Marks: open
"""A restore that ends a loss of everything with 0 leaves its own backup's keys, also before `tessera
upgrade`.

The cluster was created by 0.4.0, and all its programs but the memory servers are new. After a power cut, a
part of Monday's backup is being restored, and stalls. The operator restores Tuesday's backup instead, and the
first command goes on meanwhile. The control has run `tessera upgrade`.
"""

import signal
import time
from collections import Counter
from pathlib import Path

from lib import harness
from lib.archived import Archived
from lib.earlier import programs_of
from lib.gateway import pause
from lib.harness import CONTROL, Resp, isolate, verdict
from lib.upgrade import roll

OLD, NEW = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN"), harness.BIN
KEYS = 100_000


def traffic():
    return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


def begin(backup, share, *flags):
    """Pauses the restore once the network has carried so many times its file's size."""
    enough = traffic() + backup.stat().st_size * share
    restore = cluster.start("restore", backup, "--keep-existing", "--without-archive", *flags, threads=1)
    while traffic() < enough:
        assert restore.poll() is None
        time.sleep(0.001)
    pause(restore.pid)
    return restore


isolate()
harness.BIN = OLD
with Archived(shards=2, memory="512MiB") as cluster:
    roll(cluster, NEW, *cluster.keepers)
    if CONTROL:
        cluster.must("upgrade")
    monday, tuesday = cluster.dir / "monday.backup", cluster.dir / "tuesday.backup"
    cluster.fill("item:", KEYS, 100), cluster.must("backup", monday)
    cluster.fill("item:", KEYS, 120), cluster.must("backup", tuesday)
    cluster.cut_power(), cluster.accept_loss()
    first = begin(monday, 0.3, "--part", "1/2")
    second = begin(tuesday, 3)
    for restore in first, second:
        restore.send_signal(signal.SIGCONT), restore.wait()
    if second.returncode:
        verdict(True, f"the second restore exited with {second.returncode}")
    store = Resp(cluster.gateway(timeout_ms=10_000))
    sizes = Counter(store.all((("STRLEN", key) for key in store("KEYS", "*")), 1000))
verdict(
    sizes == {120: KEYS},
    f"the restores exited with {first.returncode} and 0; {sizes[120]} keys are Tuesday's, and"
    f" {sizes[100]} Monday's",
)
