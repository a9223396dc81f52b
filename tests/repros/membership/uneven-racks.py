#!/usr/bin/env python3
"""Every put that a 4+1 group in five racks acknowledges survives the loss of one rack, also when it has
grown in only two of them.

Five servers get five more, and are filled to 70% of the usable bytes in the status, or until they
refuse. The control adds one to each rack. On 7f6d071, src/upkeep/extents.cpp:255 counts room by
servers, and src/upkeep/placement.cpp:125 shares a rack once the small ones are full.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
SIZE = 1200
with Cluster(servers=5, racks=5, memory="256MiB") as cluster:
    racks = [server["rack"] for server in cluster.status()["servers"]]
    added = {address: process for process, address in (cluster.extra_server() for _ in racks)}
    cluster.run(
        "add-server", *added, rack=",".join(racks if CONTROL else (racks[:2] * 3)[:5])
    ).check_returncode()
    time.sleep(3)
    status = cluster.status()
    step, stored, safe = int(status["usable_bytes"] * 0.05 / SIZE), [], 0
    for part in range(14):
        filled = cluster.load("put", f"{part}:", step, SIZE)
        stored.append(filled["stored"])
        safe += 5 * (cluster.status()["can_lose"] >= 1)
        if filled["failure"]:
            break
    cluster.run("wait", timeout_s=5)
    print(cluster.run("status").stdout.decode(), f"\nIt could lose a rack up to {safe}% of the usable bytes.")
    for server in status["servers"]:
        if server["rack"] == racks[0]:
            (
                added[server["address"]].kill()
                if server["address"] in added
                else cluster.signal(cluster.node_at(server["address"]))
            )
    time.sleep(2)
    with ThreadPoolExecutor(len(stored)) as pool:
        reads = list(
            pool.map(
                lambda part: cluster.load("get", f"{part}:", stored[part], SIZE),
                [n for n, count in enumerate(stored) if count],
            )
        )
    print(cluster.run("status").stdout.decode().partition("\n")[0])
lost, asked = sum(read["not_right"] for read in reads), sum(read["asked"] for read in reads)
verdict(not lost, f"{lost} of {asked} keys that were asked for are unreadable after the loss of one rack")
