#!/usr/bin/env python3
"""While etcd is down and every server is healthy, gets go on, also if the outage began during a drain.

Promise: C19, and the runbook's TesseraEtcdUnreachable ("Gets, puts and folding go on"). The trigger is
that etcd goes down in one of the pauses of a planned move. In the control it goes down 200 ms later,
between two of them.
"""

import os
import signal
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

KEYS, SIZE = 20_000, 1000

isolate()
with ByHand(memory="512MiB") as cluster:
    if cluster.load("put", "k", KEYS, SIZE)["failure"]:
        sys.exit("the keys do not fit")
    watch = cluster.spawn(
        "etcdctl",
        f"--endpoints={cluster.ips['etcd-0']}:2379",
        "watch",
        "--prefix",
        "",
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        env=dict(os.environ, ETCDCTL_API="3"),
    )
    time.sleep(0.5)
    cluster.run("drain", cluster.home(), no_wait=True).check_returncode()
    previous = b""
    for line in watch.stdout:
        if previous == b"PUT\n" and b"pause/shard/" in line:
            time.sleep(0.2 if CONTROL else 0.001)
            cluster.processes["etcd-0"].send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            os.set_blocking(watch.stdout.fileno(), False)
            if CONTROL or b"DELETE\n" not in (watch.stdout.read() or b""):
                break
            os.set_blocking(watch.stdout.fileno(), True)
            cluster.processes["etcd-0"].send_signal(signal.SIGCONT)  # That pause had ended already.
        previous = line
    cluster.kill("etcd-0")
    time.sleep(5)
    read = cluster.load("get", "k", KEYS, SIZE)
    print(cluster.run("status").stdout.decode())
verdict(
    not read["not_right"],
    f"{read['not_right']} of {read['asked']} gets failed, 5 to 15 s into the outage, with every server up",
)
