#!/usr/bin/env python3
"""An etcd that is restored from an old copy during a partition never lets an acknowledged create be
forgotten, or a second create of that key succeed.
"""

import os
import shutil
import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Refused, isolate, verdict

isolate()
keys = [f"sword:{n}" for n in range(32)]  # Some in every shard.


def create(store, name):
    return store.all(("SET", key, name, "NX") for key in keys)


def get(store):
    return store.all(("GET", key) for key in keys)


with ByHand(clients=4, memory="1GiB", apart=True, homes=1) as cluster:
    east, west = (
        cluster.connect(client, threads=1, unordered=True, timeout_ms=4000) for client in cluster.clients[:2]
    )
    shard, keepers = cluster.status()["shards"][0], cluster.keepers
    spare = cluster.node_at(cluster.by_duty()[0])
    far = [cluster.node_at(shard["standbys"][0]), spare]
    near = [server for server in cluster.servers if server not in far]

    # etcd is copied while one server is out of the keepers' reach.
    cluster.cut([spare], keepers)
    time.sleep(8)
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)

    # That server and a standby then go on alone, with the keepers and the east client.
    cluster.cut(near, keepers + ["client-0"]), cluster.cut(far, ["client-1"])
    cluster.heal([spare], keepers)
    time.sleep(3)
    by_east = create(east, "east")
    time.sleep(2)

    # etcd is restored, and the keepers start again on other machines, beside the other servers and the west
    # client.
    cluster.kill("etcd-0", *keepers)
    cluster.cut(far, cluster.clients[2:])
    for keeper, machine in zip(keepers, cluster.clients[2:]):
        cluster.move(keeper, machine)
    if not CONTROL:
        shutil.rmtree(cluster.dir / "etcd-0")
        (cluster.dir / "old").rename(cluster.dir / "etcd-0")
    for node in "etcd-0", *keepers:
        cluster.boot(node)
    time.sleep(7)
    seen, by_west = get(west), create(west, "west")
    cluster.heal(cluster.servers, keepers + cluster.clients[:2])
    time.sleep(6)
    healed = get(east), get(west)

twice = forgotten = 0
for first, second, meanwhile, *later in zip(by_east, by_west, seen, *healed):
    twice += first == second == "OK"
    owner, reads = (b"east", [meanwhile, *later]) if first == "OK" else (b"west", later * (second == "OK"))
    forgotten += any(got != owner and not isinstance(got, Refused) for got in reads)
print(f"acknowledged creates: {by_east.count('OK')} in the east, {by_west.count('OK')} in the west")
verdict(
    not twice and not forgotten,
    (
        f"of {len(keys)} keys, {twice} were created twice, and {forgotten} were later read without their"
        " first value"
    ),
)
