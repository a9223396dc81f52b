#!/usr/bin/env python3
"""ok-to-stop does not say yes while etcd is down, also if its configuration file lists no etcd.

Promises O22 ("etcd and a keeper are there") and O23. The file is a game server's, with no `etcd` line,
which the manual asks only of keepers and of commands that change a cluster. The control uses the full
file. etcd has been down for 5 s, and the operator runs the manual's restart loop on the home.

On 7f6d071, src/cli/status_commands.cpp:73 says yes with no warning, and nothing in a keeper's report
tells that it is out of touch.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
KEYS, SIZE = 2000, 500
with ByHand() as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    lines = (cluster.dir / "cluster.toml").read_text().splitlines(keepends=True)
    (file := cluster.dir / "game.toml").write_text(
        "".join(line for line in lines if CONTROL or not line.startswith("etcd"))
    )
    cluster.kill("etcd-0")
    time.sleep(5)
    home = cluster.home()
    asked = cluster.run("ok-to-stop", home, config=file)
    print((asked.stdout + asked.stderr).decode().strip())
    if asked.returncode == 0:
        cluster.kill(node := cluster.node_at(home)), cluster.boot(node)
    read = cluster.load("get", "k", KEYS, SIZE)
verdict(
    asked.returncode != 0,
    (
        f"ok-to-stop exited {asked.returncode} with etcd down, and {read['not_right']} of"
        f" {read['asked']} gets then failed at their 10 s deadline"
    ),
)
