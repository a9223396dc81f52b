#!/usr/bin/env python3
"""Keys stay readable when a firewall refuses one keeper's connections to two servers, while every server
is up and the other keeper and the clients reach them all.

Promises: C20 and docs/api.md (LOST means that more servers have failed than the cluster can survive),
C14 (docs/promises.md section 4 asks only for one keeper that reaches the servers). The rule answers
with a TCP reset, as `iptables -j REJECT` or a mesh's proxy does. The control drops the same packets
silently, and the keeper then hands its shards to the other.

A refusal needs no second opinion (src/keeper/keeper.cpp:172), and is not counted as a blind spot
(:133). So the keeper marks a shard's home and standby down, commits the shard as stranded, still calls
itself fit, and keeps the shard for as long as the rule stands. Clients that reach both servers then
answer "lost" (src/client/read/outage.cpp, is_hopeless).
"""

import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict


isolate()
with ByHand(apart=True) as cluster:
    keys = [f"k{n}" for n in range(24)]
    for key in keys:
        cluster.run("put", key, "sword").check_returncode()
    shard = cluster.status()["shards"][0]
    keeper = cluster.ips[shard["keeper"].partition("#")[0]]
    servers = ", ".join(address.partition(":")[0] for address in (shard["home"], *shard["standbys"]))
    subprocess.run(
        ["nft", "-f", "-"],
        input="add table ip faults\nadd chain ip faults f { type filter hook forward priority 0; }\n"
        f"add rule ip faults f ip saddr {keeper} ip daddr {{ {servers} }} ip protocol tcp "
        + ("drop\n" if CONTROL else "reject with tcp reset\n"),
        text=True,
        check=True,
    )
    time.sleep(15)
    gets = list(ThreadPoolExecutor(len(keys)).map(lambda key: cluster.run("get", key), keys))
    status = cluster.status()
    print(cluster.run("status").stdout.decode()[:700])
answers = Counter((get.stdout + get.stderr).decode().strip() for get in gets)
reachable = sum(server["reachable"] for server in status["servers"])
verdict(
    answers == {"sword": len(keys)},
    f"15 s after the rule, with {reachable} of 6 servers reachable: {dict(answers)}",
)
