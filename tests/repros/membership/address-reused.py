#!/usr/bin/env python3
"""No acknowledged key is lost when a dead server's IP address goes to another named server of the cluster,
as pods' addresses do.
"""

import random
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Refused, Resp, isolate, shadow, value_of, verdict

isolate()
BEGAN, SIZE = time.time(), 1000
names = {f"m{n}.test": f"127.0.2.{n + 1}" for n in range(6)}
hosts = shadow("/etc/hosts", "")


def publish():
    with open(hosts, "r+") as file:
        file.write(
            "".join(f"{at} {name}\n" for name, at in {"localhost": "127.0.0.1", **names}.items()).ljust(
                999, "\n"
            )
        )


def stop(address):
    cluster.kill(cluster.node_at(address))
    freed = names.pop(address.partition(":")[0])
    publish()
    return freed


def start(address, at):
    cluster.extra_server(at + ":7100")
    names[address.partition(":")[0]] = at
    publish()


def write(sequence, chosen):
    for key, reply in zip(chosen, store.all(("SET", k, value_of(k, sequence, SIZE)) for k in chosen)):
        if reply == "OK":
            allowed[key] = [sequence]
        elif reply.startswith("UNKNOWN"):
            allowed[key].append(sequence)


publish()
with ByHand(addresses=[name + ":7100" for name in names]) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=500))
    keys = [f"item:{n}" for n in range(40_000)]
    allowed = {key: [None] for key in keys}  # A key may be absent until a write of it is acknowledged.
    write(0, keys)
    if all(None in allowed[key] for key in keys):
        sys.exit("no key was stored")
    time.sleep(2.5)

    # At no time is more than one server's data missing.
    freed = stop(evicted := cluster.home())  # Its pod stays pending, so its name is withdrawn.
    cluster.wait_whole()
    if cluster.run("ok-to-stop", restarted := cluster.home(), wait=True, timeout_s=10).returncode:
        sys.exit("ok-to-stop said no in a whole cluster")
    stop(restarted)
    start(restarted, "127.0.2.8" if CONTROL else freed)
    end, sequence = time.time() + 18, 0
    while time.time() < end:
        write(sequence := sequence + 1, random.sample(keys, 200))
        time.sleep(0.01)
    start(evicted, "127.0.2.9")  # Now all six run, each under one name.
    time.sleep(6)
    cluster.run("wait", timeout_s=4)

    replies, end = [], max(BEGAN + 45, time.time() + 5)
    while len(replies) < len(keys) and time.time() < end:  # A damaged key takes long to read.
        replies += store.all(("GET", k) for k in keys[len(replies) :][:100])
    print(cluster.run("status").stdout.decode(), {r[:90] for r in replies if isinstance(r, Refused)})
failed = sum(isinstance(r, Refused) for r in replies)
wrong = sum(
    not isinstance(r, Refused) and r not in [s if s is None else value_of(k, s, SIZE) for s in allowed[k]]
    for k, r in zip(keys, replies)
)
verdict(
    not failed and not wrong and len(replies) == len(keys),
    f"{failed} unreadable and {wrong} wrong of {len(replies)} keys read, with all servers up",
)
