#!/usr/bin/env python3
"""Keepers notice an old copy of etcd by the servers in their file, also if that file is slow to read.

As old-etcd-after-a-drained-group. A lease stands in for a slow file system: it holds up every read of the
file after the keepers' first. The control takes no lease.
"""

import fcntl
import os
import shutil
import signal
import time

from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import must
from lib.racked import Racked


def logs():
    return "".join((cluster.dir / f"{keeper}.log").read_text() for keeper in cluster.keepers)


isolate()
signal.signal(signal.SIGIO, signal.SIG_IGN)
with Racked(groups="0000", spares=4, code="2+1", shards=2) as cluster:
    cluster.run("put", "gold", "100").check_returncode()
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)

    for server in cluster.spares:
        cluster.boot(server)
        cluster.group[server] = 1
    until(
        lambda: all((cluster.dir / f"{s}.log").stat().st_size for s in cluster.spares),
        10,
        "the spares listen",
    )
    must(cluster, "add-server", *(cluster.addresses[s] for s in cluster.spares), group=1, timeout_s=40)
    cluster.list_servers(cluster.servers + cluster.spares)
    must(cluster, "wait", timeout_s=30)
    must(cluster, "drain", *(cluster.addresses[s] for s in cluster.servers), timeout_s=40)

    cluster.kill("etcd-0", *cluster.keepers, *cluster.servers)
    shutil.rmtree(cluster.dir / "etcd-0")
    (cluster.dir / "old").rename(cluster.dir / "etcd-0")
    for keeper in cluster.keepers:
        (cluster.dir / f"{keeper}.log").unlink()
    for node in cluster.servers + cluster.keepers:
        cluster.boot(node)
    until(lambda: logs().count("serving /metrics") == 2, 10, "the keepers have read their file")
    held = os.open(cluster.dir / "cluster.toml", os.O_RDWR)
    CONTROL or until(lambda: fcntl.fcntl(held, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0, 5, "the lease")
    cluster.boot("etcd-0")
    time.sleep(10)
    os.close(held)
    advice = [command for command in ("recover-etcd", "accept-loss") if command in logs()]
verdict(advice == ["recover-etcd"], f"the keepers advise {advice}")
