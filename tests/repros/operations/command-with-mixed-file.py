#!/usr/bin/env python3
# Marks: test
"""Where two clusters share an etcd, a command whose file lists the servers and secret of one, but lacks
its etcd_prefix, does not change the other.
"""

import json
import os
import signal
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, program, until, verdict

isolate()
keys = [f"player:{n}" for n in range(1000)]


def first_copies(status):
    return status["shards"][0]["home"], *status["shards"][0]["standbys"]


with ByHand() as live:
    store = Resp(live.gateway(unordered=True))
    store.all(("SET", key, key) for key in keys)

    # A test cluster, with its own servers, secret and keeper.
    (folder := live.dir / "test").mkdir()
    (folder / "secret").write_text(os.urandom(32).hex())
    addresses = [f"127.0.2.{n}:7100" for n in range(1, 7)]
    text = f'secret_file = "secret"\netcd = ["{live.ips["etcd-0"]}:2379"]\n' + "".join(
        f'[[server]]\naddress = "{a}"\n' for a in addresses
    )
    (right := folder / "right.toml").write_text('etcd_prefix = "test/"\n' + text)
    (mixed := folder / "mixed.toml").write_text(right.read_text() if CONTROL else text)
    servers = {
        a: live.spawn(
            program("tessera-memd"),
            "--listen",
            a,
            "--memory",
            "256MiB",
            "--secret-file",
            folder / "secret",
            stdout=subprocess.DEVNULL,
        )
        for a in addresses
    }
    live.spawn(*live.command("keeper", config=right), stderr=subprocess.DEVNULL)
    until(lambda: live.run("create", config=right).returncode == 0, 20, "create")
    live.run("wait", config=right, timeout_s=10)

    settings = live.run("tune", json=True).stdout
    live.run("tune", config=mixed, silence_ms=450)
    retuned = live.run("tune", json=True).stdout != settings

    # One fault takes two servers of each. The test cluster's are given up, and the live one's are waited for.
    paused = [live.pids[live.node_at(a)] for a in first_copies(live.status())]
    for address in first_copies(json.loads(live.run("status", config=right, json=True).stdout)):
        servers[address].kill()
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(3)
    accepted = live.run("accept-loss", config=mixed, yes=True, timeout_s=6)
    print("accept-loss exited with", accepted.returncode)
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    live.wait_whole()
    gone = sum(got != key.encode() for key, got in zip(keys, store.all(("GET", key) for key in keys)))
verdict(
    not retuned and not gone,
    (
        f"tune {'changed' if retuned else 'left'} the other cluster's settings, and accept-loss deleted"
        f" {gone} of its {len(keys)} keys"
    ),
)
