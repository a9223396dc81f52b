#!/usr/bin/env python3
"""Without --force, recover-etcd does not bring back an old view when a firewall refuses the servers that
hold the new one.

Promises B2, B8, C22 and O32. At 2+2 a firewall that answers with resets parts the home and a standby
from the other four servers, which go on without them. Then etcd loses its data, and it is recovered
from the smaller side, where the only keeper that is left also runs. In the control the firewall drops
the packets, and recover-etcd refuses. On 7f6d071, src/upkeep/witnesses.cpp:16 and :33 take a refused
connection for proof that the server's memory is gone (src/upkeep/board.h:16). A REJECT rule, or a proxy
that is down, gives the same error for a server that is alive.
"""

import shutil
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, until, verdict

isolate()
with ByHand(apart=True, code="2+2", shards=1, clients=2, memory="512MiB") as cluster:
    far = cluster.connect("client-0", threads=1, timeout_ms=2000)
    far("SET", "gold", 100)
    shard = cluster.status()["shards"][0]
    side = [cluster.node_at(shard["home"]), cluster.node_at(shard["standbys"][0]), "keeper-1", "client-1"]
    rest = [node for node in cluster.servers + cluster.keepers + cluster.clients if node not in side]
    here, there = ("{ " + ", ".join(cluster.ips[node] for node in nodes) + " }" for nodes in (side, rest))
    action = "drop" if CONTROL else "meta l4proto tcp reject with tcp reset"
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""table ip wall {{ chain through {{
        type filter hook forward priority 0
        ip saddr {here} ip daddr {there} {action}
        ip saddr {there} ip daddr {here} {action}
    }}; }}\n""",
    )
    until(lambda: far("SET", "gold", 200) == "OK", 15, "the larger side goes on")
    cluster.kill("etcd-0", *cluster.keepers)
    shutil.rmtree(cluster.dir / "etcd-0")
    cluster.boot("etcd-0")
    time.sleep(3)
    code = subprocess.run(
        [*cluster.inside["keeper-1"], *cluster.command("recover-etcd")], env=cluster.env, capture_output=True
    ).returncode
    cluster.boot("keeper-1")
    time.sleep(4)
    near = cluster.connect("client-1", threads=1, timeout_ms=2000)
    stale, bought = near("GET", "gold") == b"100", near("SET", "sword", 1) == "OK"
    subprocess.run(["nft", "delete", "table", "ip", "wall"], check=True)
    cluster.boot("keeper-0")
    time.sleep(4)
    until(lambda: cluster.run("recover-etcd").returncode == 0, 20, "recover-etcd, with every server in reach")
    time.sleep(4)
    gold, sword = Resp(cluster.gateway(threads=1)).all([("GET", "gold"), ("GET", "sword")])
lost = (gold != b"200") + (bought and sword != b"1")
verdict(
    not stale and not lost,
    (
        f"recover-etcd exited with {code}; {int(stale)} of 1 gets gave an old value, and {lost} of"
        f" {1 + bought} acknowledged puts are gone"
    ),
)
