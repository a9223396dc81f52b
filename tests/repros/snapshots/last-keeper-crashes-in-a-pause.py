#!/usr/bin/env python3
"""With every keeper down and every server healthy, a gateway's gets go on, also if the keepers crashed
during a drain.

docs/promises.md, "When the assumptions fail". The keepers get SIGKILL in one of the pauses of a planned move.
A narrow link makes each of those last. In the control they get it once the drain is over.
"""

import os
import signal
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, until, verdict
from lib.membership import must, summary

isolate()
KEYS, SIZE = 20_000, 1000
READ = [f"gold:{n}".encode() for n in range(2000)]
with ByHand(memory="512MiB", apart=True) as cluster:

    def stop_keepers():
        for keeper in cluster.keepers:
            cluster.processes[keeper].kill()
        for keeper in cluster.keepers:
            cluster.processes[keeper].wait()

    until(lambda: cluster.load("put", "k", KEYS, SIZE)["stored"] == KEYS, 60, "the keys are stored")
    store = Resp(cluster.gateway())
    assert set(store.all(("SET", key, key) for key in READ)) == {"OK"}
    if CONTROL:
        must(cluster, "drain", cluster.home(), timeout_s=40), must(cluster, "wait", timeout_s=20)
        stop_keepers()
    else:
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
        until(lambda: cluster.status()["log_bytes"] == 0, 30, "the logs are empty")
        for keeper in cluster.keepers:
            rule = "tc qdisc add dev eth0 root tbf rate 10mbit burst 16k latency 200ms"
            subprocess.run([*cluster.inside[keeper], *rule.split()], check=True)
        time.sleep(0.5)
        must(cluster, "drain", cluster.home(), no_wait=True)
        signal.signal(signal.SIGALRM, lambda *_: watch.kill()), signal.alarm(40)
        previous = b""
        for line in watch.stdout:
            if previous == b"PUT\n" and b"pause/shard/" in line:
                time.sleep(0.05)
                stop_keepers()
                if any(not each["serving"] and not each["unvouched"] for each in cluster.status()["shards"]):
                    break
                for keeper in cluster.keepers:  # That pause had ended already.
                    cluster.boot(keeper)
            previous = line
        else:
            sys.exit("the keepers were never killed inside a pause")
    time.sleep(2)
    failed = sum(got != key for key, got in zip(READ, store.all(("GET", key) for key in READ), strict=True))
    print(summary(cluster, 6))
verdict(not failed, f"{failed} of {len(READ)} gets failed, with every server up")
