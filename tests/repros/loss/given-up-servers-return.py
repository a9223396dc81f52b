#!/usr/bin/env python3
"""Servers that come back after accept-loss and remove-server serve nobody: no get is answered from them,
and no write is acknowledged there.
"""

import subprocess
import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, Resp, isolate, until, verdict

isolate()
CLIENT = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client;
  for (std::string verb, key, value; std::cin >> verb >> key >> value;) {
    const tessera::Answer answer = verb == "put" ? client.put(key, value) : client.get(key);
    std::cout << (verb == "get" && answer.found() ? answer.value : tessera_status_name(answer.status))
              << std::endl;
  }
}
"""
KEYS = [f"player:{n}" for n in range(20)]


def ask(verb, key, value="-"):
    print(verb, key, value, file=client.stdin, flush=True)
    return client.stdout.readline().strip()


with ByHand(servers=7, memory="1GiB", apart=True) as cluster:
    # As in an outage of minutes, what a closed connection had yet to send is dropped.
    for keeper in cluster.keepers:
        subprocess.run(
            [*cluster.inside[keeper], "sh", "-c", "echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries"],
            check=True,
        )
    client = cluster.spawn(cluster.build(CLIENT), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert all(ask("get", key) == "absent" for key in KEYS)  # Then this client is idle.

    cluster.run("backup", cluster.dir / "backup").check_returncode()
    shard = cluster.status()["shards"][0]
    silent = [shard["home"], *shard["standbys"]]
    rules = [
        f"pref 9 {way} {address.partition(':')[0]} blackhole" for address in silent for way in ("from", "to")
    ]
    ip(*("rule add " + rule for rule in rules))  # Their switch fails.
    time.sleep(2)
    cluster.run("accept-loss", yes=True, timeout_s=15).check_returncode()
    cluster.run(
        "restore", cluster.dir / "backup", keep_existing=True, without_archive=True
    ).check_returncode()
    until(lambda: cluster.run("remove-server", *silent).returncode == 0, 15, "the silent servers are removed")
    store = Resp(cluster.gateway())
    assert set(store.all(("SET", key, "new") for key in KEYS)) == {"OK"}
    cluster.kill(*map(cluster.node_at, silent if CONTROL else []))
    ip(*("rule del " + rule for rule in rules))  # The switch is repaired.
    time.sleep(5)

    fresh = sum(cluster.run("get", key).returncode == 1 for key in 2 * KEYS)
    stale = sum(ask("get", key) == "absent" for key in KEYS)
    acknowledged = [key for key in KEYS if ask("put", key, "newest") == "ok"]
    lost = sum(store("GET", key) != b"newest" for key in acknowledged)
    print(f'{fresh} of 40 new clients, whose configuration still lists those servers, were told "absent" too')
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
verdict(
    not stale and not lost and not fresh,
    (
        f'{stale} of {len(KEYS)} gets gave a false "absent", and {lost} of {len(acknowledged)} acknowledged'
        " puts are lost"
    ),
)
