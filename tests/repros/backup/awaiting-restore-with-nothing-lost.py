#!/usr/bin/env python3
"""After an accepted loss that cost no key, the runbook can end the page TesseraAwaitingRestore with no
backup.

O47. Four of seven servers die at 2+1, and none of them held data. `accept-loss --yes` says "Giving those
servers up loses none of its keys". The servers start again, and status is whole. The gauge behind the page
once stayed at 1, and only a restore ended that, which brings deleted keys back. In the control the first
command has --no-backup too.
"""

import json
import signal
import sys
import time
import urllib.request

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import holders_of_blocks, must, start_again

isolate()
Cluster.has_backup = not CONTROL
with Cluster(servers=7, code="2+1", memory="256MiB", shards=1) as cluster:
    victims = holders_of_blocks(cluster)[:4]
    # Between two deaths a keeper could take the first one's vote away, and no quorum would be lost.
    keepers = [node for node in cluster.pids if node.startswith("keeper")]
    for nodes, number in ((keepers, signal.SIGSTOP), (victims, signal.SIGKILL), (keepers, signal.SIGCONT)):
        for node in nodes:
            cluster.signal(node, number)
    time.sleep(4)
    print(must(cluster, "accept-loss", yes=True, switched_off=True, timeout_s=30))
    for node in victims:
        start_again(cluster, node)
    cluster.wait_whole()
    done = cluster.run("accept-loss", yes=True, no_backup=True, timeout_s=30)
    time.sleep(5)
    address = json.loads((cluster.dir / "nodes/keeper-0.json").read_text())["address"]
    page = urllib.request.urlopen(f"http://{address}/metrics").read().decode()
    gauges = [line for line in page.splitlines() if line.startswith("tessera_shard_awaits_restore")]
    if not gauges:
        sys.exit("there is no such gauge")
verdict(gauges[0].endswith(" 0"), f"--no-backup exits {done.returncode} {done.stderr}, and then {gauges[0]}")
