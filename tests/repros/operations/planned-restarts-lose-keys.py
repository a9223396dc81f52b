#!/usr/bin/env python3
"""Servers that are asked to stop, one after another, lose no data.

Items: L18, L4 and P1. Nothing crashes. Each of two servers in turn is restarted as systemd would with the
packaged unit: its stop command runs, the server gets SIGTERM and is started again, and the command for after
a start runs. The next one follows 0.2 s later, as under `systemctl restart` in a loop. With `--no-spare` the
group has no server to drain to. The control waits until the cluster is whole.
"""

import socket
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import BIN, CHECKOUT, CONTROL, isolate, until, verdict

isolate()
UNIT = (CHECKOUT / "packaging/systemd/tessera-memd.service").read_text().splitlines()


def run_unit(setting: str, node: str) -> None:
    flags = f"--listen {cluster.addresses[node]} --memory 512MiB"
    for line in (line for line in UNIT if line.startswith(f"{setting}=")):
        command = line.partition("=")[2].lstrip("-").replace("$FLAGS", flags)
        command = command.replace("/usr/bin", str(BIN)).replace("/etc/tessera", str(cluster.dir))
        subprocess.run(command.split(), timeout=200)  # systemd goes on whatever the result.


with ByHand(servers=5 if "--no-spare" in sys.argv else 6, memory="512MiB") as cluster:
    cluster.fill("inv:", 800_000, 1000)
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    cluster.wait_whole()
    for node in map(cluster.node_at, cluster.by_duty()[:2]):
        run_unit("ExecStop", node)
        cluster.processes[node].terminate(), cluster.processes[node].wait(60)
        cluster.boot(node)
        until(lambda: socket.create_connection((cluster.ips[node], 7100)), 10, "the server listens")
        run_unit("ExecStartPost", node)
        cluster.wait_whole(60) if CONTROL else time.sleep(0.2)
    time.sleep(8)
    listed = cluster.run("accept-loss").stdout.decode()
    backup = cluster.run("backup", cluster.dir / "all.backup", scan=True)
assert backup.returncode == 0 or b"lost" in backup.stderr, backup.stderr
verdict(
    backup.returncode == 0,
    f"a read of all keys ends with {backup.stderr.decode().strip()[-150:]!r}; accept-loss lists"
    f" {listed[:200]!r}",
)
