#!/usr/bin/env python3
"""An add-server is refused if the views could not hold it, and a home's death is failed over afterwards.

Promises B5, C14 and C58. A group of 60 servers gains a second group of 60. Their names are 255 bytes
long, the most that is allowed; in the control they are short. Then the home of the shard that is to
move is killed.

On 7f6d071, src/format/spec.cpp:150 keeps the spec to half a view, but a moving shard lists the members
of both groups, with their addresses again, and they take more than the other half.
src/upkeep/tenure.cpp:114 then refuses each view, also that of a failover, because every one starts from
the same survey (:253).
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, shadow, verdict
from lib.membership import summary

isolate()
KEYS, SIZE = 2000, 500
names = [f"m{n:03}" + ("" if CONTROL else ("." + "x" * 60) * 4 + ".y") for n in range(120)]
shadow(
    "/etc/hosts",
    "127.0.0.1 localhost\n" + "".join(f"127.0.2.{n + 1} {name}\n" for n, name in enumerate(names)),
)
addresses = [name + ":7100" for name in names]
with ByHand(servers=60, addresses=addresses[:60], shards=2, silence_ms=2000) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    for address in addresses[60:]:
        cluster.extra_server(listen=address)
    added = cluster.run("add-server", *addresses[60:], group=1, timeout_s=15)
    print(
        f"add-server exits {added.returncode}:",
        (added.stderr + added.stdout).decode().splitlines()[-1].replace("x" * 60, "x"),
    )
    print(summary(cluster))
    home = cluster.status()["shards"][1]["home"]
    if home in addresses[:60]:
        cluster.kill(cluster.node_at(home))
    else:
        next(child for child in cluster.children if home in child.args).kill()
    time.sleep(5)
    read = cluster.load("get", "k", KEYS, SIZE)
    print(summary(cluster, 1))
    print(
        *(
            line
            for keeper in cluster.keepers
            for line in open(cluster.dir / f"{keeper}.log")
            if "fits" in line
        ),
        end="",
    )
verdict(
    not read["not_right"], f"{read['not_right']} of {read['asked']} gets failed, 5 to 15 s after one crash"
)
