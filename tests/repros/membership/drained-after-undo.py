#!/usr/bin/env python3
"""Once drain and remove-server have both succeeded, those servers can be stopped with no loss, also just
after a drain --undo.
"""

import contextlib
import socket
import subprocess
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
# The keepers are 100 ms from etcd, each way. Without that it takes luck.
KEYS, SIZE, DELAY = 20_000, 1000, 0.1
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


with ByHand(servers=5, shards=2, fold_age_ms=200) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    processes, group = zip(*(cluster.extra_server() for _ in range(5)))
    cluster.run("add-server", *group, group=1, timeout_s=10).check_returncode()
    cluster.run("drain", *group, timeout_s=10).check_returncode()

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

    if not CONTROL:
        cluster.run("drain", *group, undo=True).check_returncode()  # By mistake, and taken back at once.
        asked.clear(), asked.wait(5)
    cluster.run("drain", *group, timeout_s=20).check_returncode()
    if (removed := cluster.run("remove-server", *group)).returncode:
        verdict(True, f"refused: {removed.stderr.decode().strip()}")
    print(removed.stdout.decode().strip())
    time.sleep(6)
    for process in processes:
        process.kill()
    time.sleep(2)
    read = cluster.load("get", "k", KEYS, SIZE)
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
verdict(
    not read["not_right"],
    f"{read['not_right']} of {read['asked']} keys are unreadable after the removed servers were stopped",
)
