#!/usr/bin/env python3
"""When status says "whole" and a keeper reaches every server, one server's crash is failed over within 10
s, whatever another keeper reaches.

Promises B1, B5, C14 and O15. keeper-1 cannot reach two of the six servers, so it rightly leaves all
shards to keeper-0, and status says that one server can be lost. Then one of those two crashes. Its
packets are dropped, or with --reject a firewall refuses them. In the control keeper-1 is stopped before
the crash. On 7f6d071, src/upkeep/keeper.cpp:201 keeps a keeper out only while it suspects over m more
servers than the best one does. The crash raises the best one's count and not its own, so it gets half
the shards back at that very moment, and cannot reach their standby.
"""

import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, verdict

isolate()
KEYS = 400
with ByHand(apart=True, memory="1GiB") as cluster:
    cluster.load("put", "item:", KEYS, 1200)
    store = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=1000))
    shard = cluster.status()["shards"][0]
    home, standby = (cluster.node_at(address) for address in (shard["home"], *shard["standbys"]))
    cluster.kill("keeper-1")
    if "--reject" in sys.argv:
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"""table ip wall {{ chain through {{
            type filter hook forward priority 0
        ip saddr {cluster.ips["keeper-1"]} ip daddr {{ {cluster.ips[home]}, {cluster.ips[standby]} }} reject
        }}; }}\n""",
        )
    else:
        cluster.cut(["keeper-1"], [home, standby])
    cluster.boot("keeper-1")
    time.sleep(8)
    if CONTROL:
        cluster.kill("keeper-1")
        time.sleep(4)
    before = cluster.status()
    if not (
        before["whole"]
        and before["can_lose"] == 1
        and cluster.run("ok-to-stop", shard["home"]).returncode == 0
    ):
        verdict(True, "status gives warning before the crash")
    cluster.kill(home)
    start = time.monotonic()
    while (
        failed := [
            r for r in store.all(("GET", f"item:{n}") for n in range(KEYS)) if not isinstance(r, bytes)
        ]
    ) and time.monotonic() < start + 25:
        time.sleep(0.05)
    waited = time.monotonic() - start
    health = cluster.run("status").stdout.decode().splitlines()[0].partition(" ")[2].strip()
errors = ", ".join(sorted({str(reply).split()[0] for reply in failed}))
verdict(
    waited < 10,
    (
        f"{waited:.0f} s after one crash, {len(failed)} of {KEYS} gets fail with {errors}; status: {health}"
        if failed
        else f"service {waited:.1f} s after one crash"
    ),
)
