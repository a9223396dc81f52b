#!/usr/bin/env python3
"""The upgrade of docs/operations.md, from an earlier build, either keeps every key or is refused before it
harms any.

Promises C57 ("stored data ... need no change") and O24. A cluster of commit 310909f holds 3,000 keys.
Its keepers are restarted one by one with this build, which is the upgrade's first step, and a few keys
are written. `--control` restarts them with the earlier build. The first run builds that commit into
build/earlier-310909f, which takes minutes; TESSERA_OLD_BIN names one that is built already.

Commit 5258c7e gave each view two places, which moved the extent table and every shard's words but the
first (src/format/directory.h:120), and left the format's version at 1 (src/format/archive.h). So a new
keeper accepts the servers (src/upkeep/tenure.cpp:336), reads an extent table of zeros, takes extents
that hold data for free ones, and writes over them. The first shard is left with no view that clients
can read.
"""

import signal
import sys
import time

from lib.earlier import programs_of
from lib.harness import BIN, CONTROL, Cluster, Resp, verdict

OLD, KEYS = programs_of("310909f", "TESSERA_OLD_BIN"), 3000


class Upgraded(Cluster):
    installed = OLD

    def command(self, *words, **flags):
        self.tessera = str(self.installed / "tessera")
        return super().command(*words, **flags)


with Upgraded(memory="256MiB") as cluster:
    store = Resp(cluster.gateway(threads=1, unordered=True))
    if set(store.all(("SET", f"item:{n}", n) for n in range(KEYS))) != {"OK"}:
        sys.exit("the keys did not load")
    time.sleep(4)  # They are folded.
    cluster.installed = OLD if CONTROL else BIN
    for keeper in "keeper-0", "keeper-1":
        cluster.signal(keeper, signal.SIGTERM)
        cluster.run("start", keeper, dir=cluster.dir)  # It may refuse.
        time.sleep(3)
    try:
        store = Resp(cluster.gateway(threads=1, unordered=True, timeout_ms=8000))
    except SystemExit:  # This build refuses the cluster, so the earlier one must still find every key.
        cluster.installed = OLD
        store = Resp(cluster.gateway(threads=1, unordered=True, timeout_ms=8000))
    store.all(("SET", f"new:{n}", "x" * 1000) for n in range(100))
    time.sleep(4)
    sample = range(0, KEYS, 15)
    got = store.all(("GET", f"item:{n}") for n in sample)
    print(cluster.run("status").stdout.decode().partition("SERVER")[0], end="")
    print("scrub exited", cluster.run("scrub", timeout_s=10).returncode)
wrong = [str(value)[:80] for n, value in zip(sample, got) if value != b"%d" % n]
verdict(not wrong, f"with every server up, {len(wrong)} of {len(sample)} keys are gone {wrong[:1]}")
