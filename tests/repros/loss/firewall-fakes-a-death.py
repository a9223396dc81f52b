#!/usr/bin/env python3
"""Without --switched-off, accept-loss does not give up most of a group that is alive behind a firewall, and
still serves clients.

Promises: P13, P10 and P18 (docs/promises.md: if the servers that were given up are most of a group, "that
rests on your word, given with --switched-off"). A firewall that answers with resets splits the network. Four
servers of six, with the home, the standby and the shard's keeper, are on one side, and go on. On the other
are two servers, etcd, the other keeper and the operator, who runs `accept-loss --yes` and restores a backup.
No process dies. In the control the firewall drops the packets, and accept-loss refuses. With --no-operator
nobody runs a command, and that passes too.
"""

import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Refused, isolate, until, verdict

isolate()
SWORDS = [f"sword:{n}" for n in range(20)]


def operate(*words):
    done = subprocess.run(
        [*cluster.inside["client-1"], *cluster.command(*words)], env=cluster.env, capture_output=True
    )
    print(f"{words[0]} exited with {done.returncode}: {(done.stdout + done.stderr).decode().strip()}")
    return done.returncode == 0


with ByHand(apart=True, shards=1, clients=2, memory="512MiB") as cluster:
    cluster.has_backup = True
    far, near = cluster.connect("client-0"), cluster.connect("client-1")
    assert far("SET", "gold", 100) == "OK"
    cluster.run("backup", cluster.dir / "backup", "--scan").check_returncode()
    shard = cluster.status()["shards"][0]
    idle = [cluster.node_at(address) for address in cluster.by_duty()[:2]]
    side = [*idle, "etcd-0", "client-1", *set(cluster.keepers) - {shard["keeper"].partition("#")[0]}]
    rest = [node for node in cluster.ips if node not in side]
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
    time.sleep(6)
    until(lambda: far("SET", "gold", 100) == "OK", 15, "the larger side goes on")

    accepted = "--no-operator" not in sys.argv and operate("accept-loss", "--yes", "--timeout-s", 15)
    if accepted:
        operate("restore", cluster.dir / "backup", "--keep-existing", "--without-archive")
    is_raised = near("SET", "gold", 200) == "OK"
    time.sleep(5)
    is_old = is_raised and far("GET", "gold") == b"100"
    bought = [key for key, reply in zip(SWORDS, far.all(("SET", key, 1) for key in SWORDS)) if reply == "OK"]

    subprocess.run(["nft", "delete", "table", "ip", "wall"], check=True)
    time.sleep(8)
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
    until(
        lambda: not any(isinstance(store("GET", "gold"), Refused) for store in (near, far)),
        20,
        "both sides are served",
    )
    lost = sum(any(store("GET", key) is None for store in (near, far)) for key in bought)
    lost += is_raised and b"100" in (near("GET", "gold"), far("GET", "gold"))
verdict(
    not is_old and not lost,
    f"the loss was {'' if accepted else 'not '}accepted; {int(is_old)} of 1 gets gave a value that had been "
    "replaced 5 s before, "
    f"and {lost} of {len(bought) + is_raised} puts that were acknowledged afterwards are gone",
)
