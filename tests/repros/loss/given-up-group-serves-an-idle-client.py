#!/usr/bin/env python3
"""Servers that were given up serve no client that can reach their successors, also if that client makes its
first request a few seconds after it has opened.

protocol.md, "Servers that were given up" ("they can serve only a client that reaches none of their
successors"). As given-up-group-returns.

The games open, load a level for 3 s, and then get and put. In the control they begin at once.
"""

import subprocess
import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, isolate, verdict
from lib.membership import must

GAME = r"""
#include <iostream>
#include <tessera/tessera.hpp>
#include <thread>
int main(int, char** words) {
  tessera::Client client;
  std::this_thread::sleep_for(std::chrono::seconds(std::stoi(words[2])));
  std::cout << client.get(words[1]).value << "|" << (client.put(words[1], "newest").status == TESSERA_OK);
}
"""

isolate()
KEYS = [f"player:{n}" for n in range(80)]
with ByHand(servers=4, code="2+1", shards=2, apart=True) as cluster:
    cluster.has_backup = True
    config, game = cluster.dir / "cluster.toml", cluster.build(GAME)

    def add(group, **flags):
        new = [cluster.extra_server(listen="10.88.5.1:0")[1] for _ in range(4)]
        must(cluster, "add-server", *new, group=group, **flags)
        config.write_text(config.read_text() + "".join(f'[[server]]\naddress = "{a}"\n' for a in new))

    add(1, timeout_s=30)
    for key in KEYS:
        must(cluster, "put", key, "old")
    must(cluster, "backup", cluster.dir / "backup")
    time.sleep(3)
    silent, addresses = cluster.servers, cluster.addresses.values()
    ip(*(f"link set {node} down" for node in silent))
    time.sleep(3)
    add(0, no_wait=True)
    must(cluster, "accept-loss", yes=True, switched_off=True, timeout_s=30)
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True)
    must(cluster, "wait", timeout_s=30)
    must(cluster, "remove-server", *addresses)
    for key in KEYS:
        must(cluster, "put", key, "new")

    ip(*(f"link set {node} up" for node in silent))
    time.sleep(10)
    games = [cluster.spawn(game, key, 0 if CONTROL else 3, stdout=subprocess.PIPE, text=True) for key in KEYS]
    answers = [each.communicate()[0].split("|") for each in games]
    stale = sum(value == "old" for value, _ in answers)
    acknowledged = [key for key, (_, applied) in zip(KEYS, answers) if applied == "1"]
    cluster.kill(*silent)
    lost = sum(must(cluster, "get", key) != "newest" for key in acknowledged)
verdict(
    not stale and not lost,
    f"{stale} of {len(KEYS)} gets gave an old value,"
    f" and {lost} of {len(acknowledged)} acknowledged puts are lost",
)
