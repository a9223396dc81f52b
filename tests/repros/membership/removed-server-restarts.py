#!/usr/bin/env python3
"""A dead server that restarts just after remove-server has succeeded is given no data, and later changes
to the cluster still take effect.
"""

import contextlib
import socket
import subprocess
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
DELAY = 0.1  # The keepers are 100 ms from etcd, each way.
asked = threading.Event()  # etcd has answered a keeper that asked for the spec.


def forward(source, target, from_etcd):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if from_etcd and b"dGVzc2VyYS9jb250cm9sL3NwZWM" in data:  # tessera/control/spec
                asked.set()
            time.sleep(DELAY)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def relay(listener):
    with contextlib.suppress(OSError):
        while near := listener.accept()[0]:
            far = socket.create_connection((cluster.ips["etcd-0"], 2379))
            for ends in (near, far, False), (far, near, True):
                threading.Thread(target=forward, args=ends, daemon=True).start()


with ByHand(servers=6, shards=2, fold_age_ms=200) as cluster:
    cluster.load("put", "k", 200_000, 1000)
    time.sleep(1)
    cluster.kill(node := cluster.node_at(dead := cluster.home()))
    cluster.wait_whole()

    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=(listener,), daemon=True).start()
    far = cluster.dir / "far.toml"
    far.write_text(
        (cluster.dir / "cluster.toml")
        .read_text()
        .replace(f"{cluster.ips['etcd-0']}:2379", f"127.0.0.1:{listener.getsockname()[1]}")
    )
    cluster.kill(*cluster.keepers)
    cluster.spawn(*cluster.command("keeper", name="keeper-0", config=far), stderr=subprocess.DEVNULL)
    time.sleep(6)

    asked.clear(), asked.wait(5)
    cluster.run("remove-server", dead).check_returncode()
    time.sleep(3 if CONTROL else 0)
    cluster.boot(node)  # Its machine has finished rebooting.
    time.sleep(4)
    cluster.run("tune", garbage_percent=30).check_returncode()
    cluster.run("wait", timeout_s=15)
    status = cluster.status()
    held = sum(s["allocated_bytes"] for s in status["servers"] if s["address"] == dead)
    tuned = status["tuning"]["garbage_percent"] == 30
verdict(
    tuned and not held,
    (
        f"the removed server holds {held >> 20} MiB, and a later tune"
        f" {'took effect' if tuned else 'is ignored after 15 s'}"
    ),
)
